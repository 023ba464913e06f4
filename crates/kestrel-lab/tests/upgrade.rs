//! `verify` on clusters that earlier releases wrote and that this program continues.

#[path = "../../kestrel/tests/upgrade-samples/mod.rs"]
mod upgrade_samples;

use std::fs::File;
use std::process::{Child, Command, Stdio};

use kestrel_lab::verify::{Verdict, VerifyArguments, Violation, verify_histories};
use tempfile::TempDir;
use upgrade_samples::{
    KILLED_SAMPLE, RECONFIGURED_SAMPLE, REPLICA_COUNT, STOPPED_SAMPLE, SUSPENDED_SAMPLE,
    extract_sample,
};

const PROGRAM: &str = env!("CARGO_BIN_EXE_kestrel-lab");
/// Generous, because several clusters share two cores.
const WAIT_SECONDS: u64 = 90;

/// Kills its replicas when dropped.
struct SampleCluster {
    replicas: Vec<Child>,
    root: TempDir,
}

impl SampleCluster {
    fn extract(sample_name: &str) -> Self {
        let root = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        extract_sample(sample_name, root.path());
        Self {
            replicas: Vec::new(),
            root,
        }
    }

    fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(arguments.split(' ')).current_dir(&self.root);
        command
    }

    fn start_replicas(&mut self, replica_count: u16) {
        for id in 0..replica_count {
            let log = File::create(self.root.path().join(format!("replica-{id}.log"))).unwrap();
            let mut command = self.create_command(&format!("replica --dir . --id {id}"));
            let replica = command.stdin(Stdio::piped()).stderr(log).spawn();
            self.replicas.push(replica.unwrap());
        }
    }

    fn verify_histories(&self, names: &[&str], wait_seconds: u64) -> Verdict {
        let paths = names.iter().map(|name| self.root.path().join(name));
        let arguments = VerifyArguments {
            wait_seconds,
            quiet: true,
            ..VerifyArguments::new(self.root.path(), paths.collect())
        };
        verify_histories(&arguments).unwrap()
    }
}

impl Drop for SampleCluster {
    fn drop(&mut self) {
        for replica in &mut self.replicas {
            _ = replica.kill();
            _ = replica.wait();
        }
    }
}

#[test]
fn completed_requests_of_batches_that_were_not_final_survive_the_upgrade() {
    let mut cluster = SampleCluster::extract(KILLED_SAMPLE);
    let verdict = cluster.verify_histories(&["history.csv"], 0);
    assert_eq!(verdict.violations[&Violation::MissingRequest].count, 11);

    cluster.start_replicas(REPLICA_COUNT);
    let verdict = cluster.verify_histories(&["history.csv"], WAIT_SECONDS);
    assert!(verdict.is_valid(), "{verdict}");
    assert_eq!(verdict.completed_count, 7388);
}

#[test]
fn completed_requests_survive_the_upgrade_after_a_change_of_members_and_a_kill() {
    for (sample_name, completed_count) in [(RECONFIGURED_SAMPLE, 529), (SUSPENDED_SAMPLE, 548)] {
        let mut cluster = SampleCluster::extract(sample_name);
        // The port of the last replica is fixed by its signed configuration, and may be in use.
        cluster.start_replicas(REPLICA_COUNT - 1);
        let verdict = cluster.verify_histories(&["history.csv"], WAIT_SECONDS);
        assert!(verdict.is_valid(), "{verdict}");
        assert_eq!(verdict.completed_count, completed_count);
    }
}

#[test]
#[ignore = "runs the reference flow on seven replicas for 20 s"]
fn reference_flow_verifies_on_upgraded_clusters() {
    for sample_name in [STOPPED_SAMPLE, KILLED_SAMPLE] {
        let mut cluster = SampleCluster::extract(sample_name);
        cluster.start_replicas(REPLICA_COUNT);
        let arguments = format!(
            "bench --dir . --workload reference --rate 10000 --seconds 10 --resting-orders 50000 --seed 3 \
             --timeout {WAIT_SECONDS} --history upgraded.khist --quiet"
        );
        let output = cluster.create_command(&arguments).output().unwrap();
        assert!(output.status.success(), "{output:?}");

        let verdict = cluster.verify_histories(&["upgraded.khist"], WAIT_SECONDS);
        assert!(verdict.is_valid(), "{verdict}");
        assert!(verdict.completed_count > 140_000, "{verdict}");
        assert_eq!(verdict.refused_count + verdict.unanswered_count, 0);

        let verdict = cluster.verify_histories(&["history.csv"], WAIT_SECONDS);
        assert!(verdict.is_valid(), "{verdict}");
    }
}
