use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

fn write_rows(path: &Path, rows: &[Row]) {
    let writer = HistoryWriter::create(path).unwrap();
    let mut recorder = writer.create_recorder();
    rows.iter().for_each(|row| recorder.record_row(*row));
    drop(recorder);
    writer.finish().unwrap();
}

fn read_rows(path: &Path) -> anyhow::Result<Vec<Row>> {
    let mut rows = Vec::new();
    read_history(path, |row| {
        rows.push(row);
        Ok(())
    })?;
    Ok(rows)
}

fn create_random_rows(row_count: usize) -> Vec<Row> {
    let mut random = SmallRng::seed_from_u64(1);
    let create_row = |_| {
        let [
            completed_ns,
            position,
            filled_quantity,
            open_quantity,
            client_order_id,
            sent_ns,
        ] = [(); 6].map(|()| u64::MAX >> random.gen_range(0..64) ^ random.gen_range(0..256));
        let (is_fast, is_accepted) = random.r#gen();
        let completion = Completion {
            completed_ns,
            is_fast,
            position,
            is_accepted,
            filled_quantity,
            open_quantity,
        };
        let status = [
            Status::Unanswered,
            Status::Refused,
            Status::Completed(completion),
        ][random.gen_range(0..3)];
        Row {
            session: random.r#gen(),
            client_order_id,
            sent_ns,
            status,
        }
    };
    (0..row_count).map(create_row).collect()
}

#[test]
fn both_formats_round_trip() {
    let directory = tempfile::tempdir().unwrap();
    let rows = create_random_rows(20_000);
    for name in ["history.csv", "history.khist"] {
        write_rows(&directory.path().join(name), &rows);
        assert!(
            read_rows(&directory.path().join(name)).unwrap() == rows,
            "{name}"
        );
    }
}

#[test]
fn csv_has_the_documented_columns() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("history.csv");
    let completion = Completion {
        completed_ns: 4,
        is_fast: true,
        position: 5,
        is_accepted: true,
        filled_quantity: 6,
        open_quantity: 7,
    };
    let row = Row {
        session: 1,
        client_order_id: 2,
        sent_ns: 3,
        status: Status::Completed(completion),
    };
    write_rows(
        &path,
        &[
            row,
            Row {
                status: Status::Refused,
                ..row
            },
        ],
    );
    let expected = "session,client_order_id,sent_ns,completed_ns,path,position,status,filled_quantity,open_quantity\n\
                    1,2,3,4,fast,5,accepted,6,7\n1,2,3,,,,,,\n";
    assert_eq!(std::fs::read_to_string(&path).unwrap(), expected);
    write_rows(&path, &[row]);
    assert!(
        !get_refused_path(&path).exists(),
        "the refusals of the earlier run remain"
    );
}

#[test]
fn damaged_compact_file_is_an_error() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("history.khist");
    write_rows(&path, &create_random_rows(100));
    let bytes = std::fs::read(&path).unwrap();
    let mut flipped = bytes.clone();
    flipped[200] ^= 1;
    for damaged in [&flipped, &bytes[..bytes.len() - 1]] {
        std::fs::write(&path, damaged).unwrap();
        assert!(format!("{:#}", read_rows(&path).unwrap_err()).contains("truncated or damaged"));
    }
}
