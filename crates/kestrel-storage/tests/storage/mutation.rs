//! Seeded mutations of every kind of file. The `data_directory` fuzz target does the same with checksums disabled.

use kestrel_lab::simulator::disk::SimulatedDisk;
use kestrel_protocol::codec;
use kestrel_storage::{Disk, OpenMode};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::fixture::{Node, check_final_runs, create_filled_disk, create_run, create_store};

const LAST_SEQUENCE: u64 = 42;

/// Overwrites, zeroes or removes a range, or replaces it with bytes of `source_file`, as a misdirected write would.
fn mutate_contents(contents: &mut Vec<u8>, source_file: &[u8], random: &mut StdRng) {
    let alignment = *[1, 512].choose(random).unwrap();
    let start = random.gen_range(0..contents.len()) / alignment * alignment;
    let end = contents
        .len()
        .min(start + alignment * random.gen_range(1..4));
    match random.gen_range(0..5) {
        0 => random.fill(&mut contents[start..end]),
        1 => contents[start..end].fill(*[0, 0xff].choose(random).unwrap()),
        2 => drop(contents.drain(start..end)),
        3 => contents.truncate(start),
        _ => {
            let source_file_start = random.gen_range(0..source_file.len()) / alignment * alignment;
            contents[start..end]
                .iter_mut()
                .zip(&source_file[source_file_start..])
                .for_each(|(byte, other)| *byte = *other);
        }
    }
}

#[test]
fn mutated_file_never_yields_a_wrong_history() {
    let original = create_filled_disk(LAST_SEQUENCE);
    let (files, mut random) = (original.read_files(), StdRng::seed_from_u64(0));
    let (mut fenced_count, mut unreadable_count) = (0, 0);
    let last_batch = codec::encode(&create_run(LAST_SEQUENCE, LAST_SEQUENCE).batches[0]);
    let (last_segment_path, _) = (files.iter())
        .find(|(path, contents)| {
            path.ends_with(".wal") && memchr::memmem::find(contents, &last_batch).is_some()
        })
        .unwrap();
    // A mutation of a parity stripe is harmless, so only about one in ten fences.
    for _ in 0..6000 {
        let (path, mut contents) = files.choose(&mut random).unwrap().clone();
        mutate_contents(
            &mut contents,
            &files.choose(&mut random).unwrap().1,
            &mut random,
        );
        let disk = SimulatedDisk::new(0);
        disk.restore_image(original.copy_image());
        disk.open_file(&path, OpenMode::Create)
            .unwrap()
            .write_at(0, &contents)
            .unwrap();
        unreadable_count += usize::from(check_final_runs(&create_store(&disk, 2)).is_err());
        let node = Node::open(create_store(&disk, 3)).unwrap();
        fenced_count += usize::from(node.is_fenced());
        // A log that loses its whole end is an old disk, which only peers can expose.
        assert!(
            node.is_fenced()
                || node.get_voted_sequence() == LAST_SEQUENCE
                || path == *last_segment_path,
            "{path}"
        );
        assert_eq!(
            node.opened.ledger.get_engine().get_point(),
            crate::fixture::get_point(node.get_final_sequence())
        );
    }
    assert!(
        fenced_count > 500 && unreadable_count > 1000,
        "{fenced_count} fenced, {unreadable_count} unreadable"
    );
}
