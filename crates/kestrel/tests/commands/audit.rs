//! `audit verify` on intact and altered files, and `audit prune`.
//!
//! The tests have their own codec for the signed file, so they also fail if its format changes.

use std::fs;
use std::os::unix::fs::symlink;

use kestrel_protocol::batch::{Batch, BatchContent};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Digest, Signature, Signer};

use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::ids::{ReplicaId, View};
use kestrel_protocol::message::consensus::{CommitProof, Equivocation, ProposalHeader};
use kestrel_protocol::signed::{Signable, Signed};

use serde::{Deserialize, Serialize};

use crate::fixture::{Fixture, assert_contains, join_output, send_signal, wait_until};

/// The magic bytes, the version and the cluster id.
const HEADER_BYTES: usize = 14 + 2 + 32;
const ORDER_COUNT: u64 = 6;
const EXIT_INVALID_ENVELOPES: i32 = 4;

#[derive(Clone, Serialize, Deserialize)]
enum Entry {
    Checkpoint,
    Chunk,
    Batch(BatchContent),
    Proof(CommitProof),
    Equivocation(Box<Equivocation>),
    End,
}

/// A stopped cluster that has exported `log`. The order at position `N` has the symbol `SYMBOL-N`.
struct Exported {
    fixture: Fixture,
    bytes: Vec<u8>,
    entries: Vec<Entry>,
}

impl Exported {
    fn create() -> Self {
        let mut fixture = Fixture::create_cluster(4).start();
        for index in 0..ORDER_COUNT {
            fixture.run(&format!(
                "order sell SYMBOL-{index} 10 --price 5 --receipt receipt-{index}"
            ));
        }
        fixture.run("order buy SYMBOL-0 4 --price 5 --client 1");
        fixture.run("audit export --replica 0 --log log --orders orders.csv --trades trades.csv --evidence evidence");
        (0..4).for_each(|id| fixture.stop_replica(id));
        let bytes = fs::read(fixture.get_path("log")).unwrap();
        let (mut entries, mut remainder) = (Vec::new(), &bytes[HEADER_BYTES..]);
        while let Some((length, rest)) = remainder.split_first_chunk() {
            let (entry, rest) = rest.split_at(u32::from_le_bytes(*length) as usize);
            entries.push(codec::decode(entry).unwrap());
            remainder = rest;
        }
        Self {
            fixture,
            bytes,
            entries,
        }
    }

    /// Returns the index of the entry that holds the order at `position`.
    fn find_batch(&self, position: u64) -> usize {
        let symbol = format!("SYMBOL-{position}");
        self.entries
            .iter()
            .position(|entry| find_bytes(&codec::encode(entry), symbol.as_bytes()).is_some())
            .unwrap()
    }

    fn write_entries(&self, name: &str, entries: &[Entry]) {
        let mut bytes = self.bytes[..HEADER_BYTES].to_vec();
        for entry in entries.iter().map(codec::encode) {
            bytes.extend((entry.len() as u32).to_le_bytes().into_iter().chain(entry));
        }
        fs::write(self.fixture.get_path(name), bytes).unwrap();
    }

    #[track_caller]
    fn expect_defect(&self, entries: &[Entry], expected: &[&str]) {
        self.write_entries("altered", entries);
        expected.iter().for_each(|text| {
            self.fixture
                .expect_failure("audit verify --log altered", text)
        });
    }

    fn sign<T: Signable>(&self, body: T, signer: u16) -> Signed<T> {
        let config = self.fixture.load_config();
        let key = self
            .fixture
            .get_directory()
            .load_replica_key(&config, ReplicaId(signer))
            .unwrap();
        Signed::sign(
            body,
            &config.cluster,
            ReplicaId(signer),
            &key as &dyn Signer,
        )
    }

    fn sign_proof(&self, proof: &mut CommitProof) {
        proof.signatures = (0..3)
            .map(|signer| (ReplicaId(signer), self.sign(proof.body, signer).signature))
            .collect();
    }

    /// Returns a log that ends with the batch at `index`, under a proof with an arbitrary results digest that replicas
    /// 0 to 2 sign.
    fn forge_log(&self, index: usize) -> Vec<Entry> {
        let Entry::Batch(content) = self.entries[index].clone() else {
            panic!("expected a batch")
        };
        let Entry::Proof(mut proof) = self.entries[self.entries.len() - 2].clone() else {
            panic!("expected a proof")
        };
        (proof.body.0.point, proof.body.0.results_digest) =
            (Batch::from(content.clone()).get_point(), Digest([7; 32]));
        self.sign_proof(&mut proof);
        [
            &self.entries[..index],
            &[Entry::Batch(content), Entry::Proof(proof), Entry::End],
        ]
        .concat()
    }
}

fn find_bytes(bytes: &[u8], pattern: &[u8]) -> Option<usize> {
    bytes
        .windows(pattern.len())
        .position(|window| window == pattern)
}

fn write_flipped(fixture: &Fixture, name: &str, bytes: &[u8], offset: usize) {
    let mut bytes = bytes.to_vec();
    bytes[offset] ^= 1;
    fs::write(fixture.get_path(name), bytes).unwrap();
}

#[test]
fn verify_needs_only_the_cluster_file_and_names_an_altered_position() {
    let exported @ Exported {
        fixture,
        bytes,
        entries,
    } = &Exported::create();
    for name in [
        "replica-0",
        "replica-1",
        "replica-2",
        "replica-3",
        "clients",
        "firms",
    ] {
        fs::remove_dir_all(fixture.get_path(name)).unwrap();
    }
    let report = fixture.run(
        "audit verify --cluster cluster.toml --log log --orders orders.csv --trades trades.csv",
    );
    assert_contains(&report, "7 requests, 1 trade");

    for position in 0..ORDER_COUNT {
        write_flipped(
            fixture,
            "altered",
            bytes,
            find_bytes(bytes, format!("SYMBOL-{position}").as_bytes()).unwrap(),
        );
        fixture.expect_failure(
            "audit verify --log altered",
            &format!("fails at position {position} "),
        );
    }
    let index = exported.find_batch(3);
    let alter_batch = |alter: fn(&mut BatchContent)| {
        let mut entries = entries.clone();
        let Entry::Batch(content) = &mut entries[index] else {
            panic!("expected a batch")
        };
        alter(content);
        exported.expect_defect(&entries, &["at position 3 ", "hash chain"]);
    };
    alter_batch(|content| content.timestamp.0 += 1);
    alter_batch(|content| content.envelopes.clear());
    alter_batch(|content| content.parent.digest.0[0] ^= 1);
    exported.expect_defect(
        &[&entries[..index], &entries[index + 1..]].concat(),
        &["at position 3 ", "missing"],
    );
    exported.expect_defect(
        &entries[..entries.len() - 1],
        &["ends before its end marker"],
    );
    exported.expect_defect(
        &[&entries[..=index], &[Entry::End]].concat(),
        &["no commit proof"],
    );

    let mut weakened = entries.clone();
    let Entry::Proof(proof) = &mut weakened[entries.len() - 2] else {
        panic!("expected a proof")
    };
    proof.signatures[1] = proof.signatures[0];
    exported.expect_defect(&weakened, &["lacks a quorum of valid signatures"]);

    for offset in (0..bytes.len()).step_by(bytes.len() / 150) {
        write_flipped(fixture, "altered", bytes, offset);
        fixture.expect_failure("audit verify --log altered", "error:");
    }
    let other = Fixture::create_cluster(4);
    other.expect_failure(
        &format!("audit verify --log {}", fixture.get_path("log").display()),
        "belongs to cluster",
    );
}

#[test]
fn verify_detects_what_a_lying_quorum_has_signed() {
    let exported = Exported::create();
    let index = exported.find_batch(2);
    exported.expect_defect(
        &exported.forge_log(index),
        &["at position 2 ", "replayed results differ"],
    );
}

#[test]
fn invalid_signature_in_a_final_batch_is_reported_with_its_own_exit_status() {
    let exported @ Exported { fixture, .. } = &Exported::create();
    let mut entries = exported.entries.clone();
    let Entry::Batch(content) = &mut entries[exported.find_batch(2)] else {
        panic!("expected a batch")
    };
    let sequence = content.parent.sequence.next();
    let envelope = &content.envelopes[0];
    let header = *envelope.get_header();
    content.envelopes[0] =
        Envelope::from((header, envelope.get_body().clone(), Signature([7; 64])));

    // The quorum commits the history with that envelope. No result depends on a signature.
    let mut point = fixture.load_config().cluster.get_genesis_point();
    for entry in &mut entries {
        match entry {
            Entry::Batch(content) => {
                content.parent = point;
                point = Batch::from(content.clone()).get_point();
            }
            Entry::Proof(proof) => {
                proof.body.0.point = point;
                exported.sign_proof(proof);
            }
            _ => {}
        }
    }
    exported.write_entries("unsigned", &entries);

    let arguments = "audit verify --log unsigned --trades trades.csv";
    let output = fixture.collect_output(arguments);
    let report = join_output(&output);
    assert_contains(&report, "The trades file matches the log: 1 row.");
    assert_contains(
        &report,
        &format!("batch {sequence}, index 0, client 0, firm 0, proposed by replica "),
    );
    assert_contains(&report, "its signature is invalid. It took position 2.");
    assert_eq!(output.status.code(), Some(EXIT_INVALID_ENVELOPES));

    let (_, closed_pipe) = std::io::pipe().unwrap();
    let output = fixture
        .create_command(arguments)
        .stdout(closed_pipe)
        .output();
    assert_eq!(output.unwrap().status.code(), Some(EXIT_INVALID_ENVELOPES));

    fs::write(
        fixture.get_path("trades.csv"),
        fixture.read_file("trades.csv").replace(",4,buy", ",5,buy"),
    )
    .unwrap();
    assert_eq!(fixture.collect_output(arguments).status.code(), Some(1));
}

#[test]
fn receipt_that_was_forged_against_the_release_is_never_shown_as_a_trade() {
    let fixture = Fixture::create_empty();
    let samples = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../kestrel-audit/tests/released-samples"
    );
    for entry in fs::read_dir(samples).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), fixture.get_root().join(entry.file_name())).unwrap();
    }
    fixture.expect_failure(
        "audit verify --receipt forged.receipt --log day.log",
        "it is forged",
    );

    let report = fixture.run("audit verify --receipt forged.receipt");
    assert_contains(
        &report,
        "position 1, an unproven operation accepted: filled 1000",
    );
    assert_contains(&report, "NOT the operation");
    assert!(!report.contains("at 5.0000, gtc) accepted"), "{report}");

    let executed = "(buy 1000 ACME at 50.0000, gtc) accepted: filled 1000";
    assert_contains(
        &fixture.run("audit verify --receipt void.receipt"),
        "names no operation",
    );
    assert_contains(
        &fixture.run("audit verify --receipt void.receipt --log day.log"),
        executed,
    );
}

#[test]
fn verify_checks_csv_files_receipts_and_evidence() {
    let exported @ Exported { fixture, .. } = &Exported::create();
    let orders = fixture.read_file("orders.csv");
    let lines: Vec<_> = orders.split_inclusive('\n').collect();
    for (text, expected) in [
        (
            orders.replace("SYMBOL-4,sell,5.0", "SYMBOL-4,sell,6.0"),
            "position 4: line 6 of altered has price \"6.0000\"",
        ),
        (
            [&lines[..3], &lines[4..]].concat().concat(),
            "position 2: line 4 of altered has position \"3\"",
        ),
        (
            lines[..7].concat(),
            "position 6: line 8 of altered is missing",
        ),
        (
            orders.clone() + lines[1],
            "line 9 of altered is not in the log",
        ),
        (orders.replace('\n', ",price\n"), "added or repeated column"),
        (
            orders.replacen("price,quantity", "quantity,price", 1),
            "position 0: line 2 of altered has price \"10\"",
        ),
    ] {
        fs::write(fixture.get_path("altered"), text).unwrap();
        fixture.expect_failure("audit verify --log log --orders altered", expected);
    }
    let reverse_columns = |line: &str| line.rsplit(',').collect::<Vec<_>>().join(",") + "\r\n";
    let saved: String = orders
        .replace("5.0000", "5")
        .replace("symbol", " Symbol")
        .lines()
        .map(reverse_columns)
        .collect();
    fs::write(
        fixture.get_path("saved"),
        format!("\u{feff}{saved},,,\r\n\r\n"),
    )
    .unwrap();
    fixture.run("audit verify --log log --orders saved");
    fs::write(
        fixture.get_path("altered"),
        fixture.read_file("trades.csv").replace(",4,buy", ",5,buy"),
    )
    .unwrap();
    fixture.expect_failure(
        "audit verify --log log --trades altered",
        "position 6: line 2 of altered has quantity",
    );

    assert_contains(
        &fixture.run("audit verify --receipt receipt-3 --log log"),
        "position 3, order 4 (sell 10 SYMBOL-3",
    );
    let report = fixture.run("audit verify --receipt receipt-3");
    assert_contains(&report, "position 3, order 4 (sell 10 SYMBOL-3");
    assert_contains(&report, "the receipt proves the operation and its result");
    let receipt = fs::read(fixture.get_path("receipt-3")).unwrap();
    for offset in [
        0,
        find_bytes(&receipt, b"SYMBOL").unwrap(),
        receipt.len() - 1,
    ] {
        write_flipped(fixture, "altered", &receipt, offset);
        fixture.expect_failure("audit verify --receipt altered", "receipt altered");
    }
    exported.write_entries("empty", &[Entry::End]);
    fixture.expect_failure(
        "audit verify --receipt receipt-3 --log empty",
        "which the log lacks",
    );

    assert_contains(
        &fixture.run("audit verify --evidence evidence"),
        "proves 0 equivocations",
    );
    let parent = fixture.load_config().cluster.get_genesis_point();
    let sign_order = |byte, signer| {
        exported.sign(
            ProposalHeader {
                view: View(1),
                parent,
                batch_digest: Digest([byte; 32]),
            },
            signer,
        )
    };
    let write_evidence = |first, second| {
        exported.write_entries(
            "forged",
            &[
                Entry::Equivocation(Box::new(Equivocation { first, second })),
                Entry::End,
            ],
        );
    };
    write_evidence(sign_order(1, 1), sign_order(2, 1));
    assert_contains(
        &fixture.run("audit verify --evidence forged"),
        "Replica 1 equivocated",
    );
    for second in [
        sign_order(1, 1),
        Signed {
            signer: ReplicaId(1),
            ..sign_order(2, 0)
        },
    ] {
        write_evidence(sign_order(1, 1), second);
        fixture.expect_failure(
            "audit verify --evidence forged",
            "not two conflicting orders",
        );
    }
}

#[test]
fn export_waits_for_a_running_replica_that_does_not_answer() {
    let fixture = Fixture::create_cluster(4).start();
    let process_id = fixture.read_process_id(3);
    send_signal(process_id, libc::SIGSTOP);
    fixture.run("order sell LATE 1 --price 1");
    fixture.run("order buy LATE 1 --price 1 --client 1");

    std::thread::scope(|scope| {
        let export = scope.spawn(|| fixture.run("audit export --replica 3 --trades trades.csv"));
        // An export that does not wait has ended by then.
        std::thread::sleep(std::time::Duration::from_secs(3));
        send_signal(process_id, libc::SIGCONT);
        export.join().unwrap();
    });
    assert_eq!(fixture.read_columns("trades.csv", "symbol"), ["LATE"]);
}

#[test]
fn export_follows_links_and_destroys_nothing() {
    let fixture = Fixture::create_cluster(4);
    symlink("replica-0/replica.key", fixture.get_path("key-link")).unwrap();
    for path in [
        "cluster.toml",
        "replica-0/replica.key",
        "key-link",
        "replica-0/data/log/orders.csv",
    ] {
        fixture.expect_failure(
            &format!("audit export --replica 0 --orders {path}"),
            "use another path",
        );
    }
    symlink("orders.csv", fixture.get_path("latest")).unwrap();
    fixture.expect_failure(
        "audit export --replica 0 --orders latest --trades orders.csv",
        "different files",
    );
    fixture.run("audit export --replica 0 --orders latest");
    assert!(fixture.get_path("latest").is_symlink());
    assert_contains(&fixture.read_file("orders.csv"), "time_us,");

    let (_, closed_pipe) = std::io::pipe().unwrap();
    let output = fixture
        .create_command("audit export --replica 0 --orders - --log log")
        .stdout(closed_pipe)
        .output();
    assert_eq!(
        (
            output.unwrap().status.code(),
            fixture.get_path("log").exists()
        ),
        (Some(1), false)
    );
}

#[test]
fn export_refuses_a_redirected_file_that_has_a_second_writer() {
    let fixture = Fixture::create_cluster(4);
    let run_export = |targets: &str, shares_standard_error: bool| {
        let file = fs::File::create(fixture.get_path("output")).unwrap();
        let mut command = fixture.create_command(&format!("audit export --replica 0 {targets}"));
        if shares_standard_error {
            command.stderr(file.try_clone().unwrap());
        }
        command.stdout(file).output().unwrap()
    };
    for targets in ["--log -", "--log /dev/stdout", "--evidence -", "--orders -"] {
        assert_eq!(
            run_export(targets, true).status.code(),
            Some(1),
            "{targets}"
        );
        assert_contains(&fixture.read_file("output"), "standard error");
    }
    for targets in ["--log - --orders /dev/stdout", "--log - --orders output"] {
        assert_contains(&join_output(&run_export(targets, false)), "different files");
    }
    for (targets, expected) in [("--log -", 1), ("--orders -", 0)] {
        let (_reader, writer) = std::io::pipe().unwrap();
        let mut command = fixture.create_command(&format!("audit export --replica 0 {targets}"));
        command.stderr(writer.try_clone().unwrap()).stdout(writer);
        assert_eq!(
            command.status().unwrap().code(),
            Some(expected),
            "{targets}"
        );
    }
    fixture.expect_failure("audit prune --replica 0", "nothing has been exported");

    assert!(run_export("--log -", false).status.success());
    fixture.run("audit verify --log output");
}

/// Trades until replica 0 has stored a stable checkpoint after `sequence`, and returns the new one.
pub fn trade_past_checkpoint(fixture: &Fixture, sequence: u64) -> u64 {
    let read_stable = || {
        fixture.read_json("data inspect --replica 0")["stable_sequence"]
            .as_u64()
            .unwrap_or(0)
    };
    wait_until("a checkpoint is stable", || {
        fixture.run("order sell ACME 2 --price 5");
        fixture.run("order buy ACME 1 --price 5 --client 1");
        read_stable() > sequence
    });
    read_stable()
}

fn read_executed_sequence(fixture: &Fixture) -> u64 {
    let status = fixture.read_json("status");
    status["replicas"][0]["executed_sequence"].as_u64().unwrap()
}

#[test]
fn trading_replica_prunes_each_export_and_the_series_verifies() {
    let fixture = Fixture::create_cluster_with_checkpoints().start();
    trade_past_checkpoint(&fixture, 0);
    for index in 0..3 {
        let files = format!("--log log-{index} --orders orders-{index} --trades trades-{index}");
        fixture.run(&format!("audit export --replica 0 --new {files}"));
        // As during a long export, a later checkpoint becomes stable before the prune.
        trade_past_checkpoint(&fixture, read_executed_sequence(&fixture));
        assert_contains(&fixture.run("audit prune --replica 0"), "Removed ");
        assert_contains(
            &fixture.run(&format!("audit verify --state state {files}")),
            "valid from batch 1 ",
        );
    }

    let inspection = fixture.read_json("data inspect --replica 0");
    assert!(
        inspection["archived_ranges"][0]["first"].as_u64().unwrap() > 1,
        "{inspection}"
    );
    let report =
        fixture.run("audit verify --log log-0 log-1 log-2 --orders orders-0 orders-1 orders-2");
    assert_contains(&report, "The orders files match the logs");
    let report = fixture.run("audit verify --log log-2 --trades trades-2");
    assert_contains(&report, "It omits the earlier batches");

    // The rows begin after the previous log. If that ends exactly at a checkpoint, this log begins there too.
    let previous_report = fixture.run("audit verify --log log-1");
    let (_, remainder) = previous_report.split_once("through batch ").unwrap();
    let previous_end: u64 = remainder.split(' ').next().unwrap().parse().unwrap();
    let first_batch = format!("from batch {} ", previous_end + 1);
    if !report.contains(&format!("The log is valid {first_batch}")) {
        assert_contains(
            &report,
            &format!("Requests and trades are covered {first_batch}"),
        );
    }
}

#[test]
fn prune_drops_only_exported_history_and_export_continues() {
    let mut fixture = Fixture::create_cluster_with_checkpoints().start();
    fixture.run("order sell ACME 1000 --price 4 --id 999");
    trade_past_checkpoint(&fixture, 0);
    fixture.run("audit export --replica 0 --trades trades-0.csv --orders orders-0.csv");
    fixture.expect_failure("audit prune --replica 0", "nothing has been exported");
    fixture.run("audit export --replica 0 --log log-0");
    trade_past_checkpoint(&fixture, read_executed_sequence(&fixture));

    fixture.stop_replica(0);
    fixture.run("audit export --replica 0 --log log-1");
    fixture.run("audit prune --replica 0");
    let base_sequence = fixture.read_json("data inspect --replica 0")["base_sequence"]
        .as_u64()
        .unwrap();
    fixture.start_replica(0);
    fixture.wait_for_all();
    trade_past_checkpoint(&fixture, base_sequence);
    fixture.expect_failure("audit export --replica 0 --log log-1", "--overwrite");
    symlink("log-1", fixture.get_path("latest")).unwrap();
    fixture.expect_failure("audit export --replica 0 --log latest", "--overwrite");
    fixture.run("audit export --replica 0 --log log-2 --orders orders-2.csv --trades trades-2.csv");
    fixture.run("audit export --replica 1 --orders all.csv");

    let [pruned, all] = ["orders-2.csv", "all.csv"]
        .map(|name| fixture.read_columns(name, "position,side,open_quantity"));
    assert!(
        !pruned.is_empty() && pruned.len() < all.len() && all.ends_with(&pruned),
        "{pruned:?} of {all:?}"
    );
    assert_eq!(fixture.read_columns("trades-2.csv", "maker_id")[0], "999");
    let report =
        fixture.run("audit verify --log log-2 --orders orders-2.csv --trades trades-2.csv");
    assert_contains(&report, &format!("valid from batch {} ", base_sequence + 1));
    assert_contains(
        &fixture.run("audit verify --log log-0 log-1 log-2 --orders all.csv"),
        "valid from batch 1 ",
    );
    fixture.expect_failure(
        "audit verify --log log-0 log-2",
        "continues only after batch",
    );
    fixture.expect_failure(
        "audit verify --log log-2 log-0",
        "continues only after batch",
    );
    let bytes = fs::read(fixture.get_path("log-2")).unwrap();
    write_flipped(
        &fixture,
        "altered",
        &bytes,
        find_bytes(&bytes, b"ACME").unwrap(),
    );
    fixture.expect_failure(
        "audit verify --log altered",
        "does not match its signed digest",
    );
}
