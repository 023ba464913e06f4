//! Fixed random seeds, and the seeds that once failed.

use clap::ValueEnum;
use kestrel_lab::byzantine::Misbehaviour;
use kestrel_lab::simulator::command::choose_replica_count;
use kestrel_lab::simulator::{
    ClientMisbehaviour, Configuration, Counter, Coverage, Fault, RunReport, World, run_seed,
};
use kestrel_node::effect::Suspicion;
use kestrel_node::node::RejectionKind;
use kestrel_protocol::status::Impairment;

use crate::support::{run_load, to_duration};

const SEED_COUNT: u64 = 400;
const THREAD_COUNT: u64 = 4;

fn run_passing_seed(seed: u64) -> RunReport {
    let report = run_seed(seed, choose_replica_count(seed), |_| {});
    report
        .result
        .as_ref()
        .unwrap_or_else(|violation| panic!("kestrel-lab simulate --seed {seed}: {violation}"));
    report
}

fn list_expected_counters() -> Vec<Counter> {
    use Counter::*;
    use RejectionKind::{
        InvalidSignature, Malformed, QueueFull, QuotaExceeded, RateLimited, Starting, Unsolicited,
        WrongSender, WrongView,
    };
    use Suspicion::*;
    #[rustfmt::skip]
    let paths = [
        RolledBack, FetchedBatches,  ForwardedEnvelope, RefusedEnvelope, CheckpointStable,
        StateTransferStarted, StateTransferFinished, Fenced, Rejoined, Congested, FullSpeculationWindow, CompleteBatch, StoredEvidence,
        Backfilled, CrashWithUnsyncedRecords, CrashInViewChange, CrashInStateTransfer, CrashInRecovery,
        StoppedOnDiskError, OldDiskDetected, OldDiskUndetected, CompletedOnFastPath, CompletedOnCommitPath,
        CompletedWithReceipt, CompletedAsExpired, CompletedAsVoided, RecoveredResult, LateClientCompleted,
        CachedOutcome, OutOfOrder, RetryLaterOutcome, RefusedOutcome, Twins, HealedWithByzantine, ReadBackfilledArchive,
        CompleteStream, FalsifiedStreamPage,
    ];
    let reasons = [
        Rotation,
        Skipped,
        Joined,
        Unreachable,
        NoProgress,
        Equivocation,
        InvalidProposal,
        Censorship,
        Delay,
    ];
    let rejections = [
        Starting,
        WrongView,
        WrongSender,
        Malformed,
        InvalidSignature,
        RateLimited,
        QueueFull,
        QuotaExceeded,
        Unsolicited,
    ];
    let mut counters = Vec::from(paths);
    counters.extend([Impairment::WrongClock, Impairment::HungDisk].map(Impaired));
    counters.extend(
        reasons
            .map(Suspected)
            .into_iter()
            .chain(rejections.map(Rejected)),
    );
    counters.extend(
        self::Fault::value_variants()
            .iter()
            .copied()
            .map(Counter::Fault),
    );
    counters.extend(
        Misbehaviour::value_variants()
            .iter()
            .copied()
            .map(ByzantineFilter),
    );
    counters.extend(
        ClientMisbehaviour::value_variants()
            .iter()
            .copied()
            .map(ByzantineClient),
    );
    counters
}

/// Returns the world after a run whose primary delays one client. Only about one random seed in 260 reaches
/// `Suspicion::Delay`.
fn run_selective_delay() -> World {
    let mut world = World::start(Configuration::new(7)).unwrap();
    run_load(&mut world, to_duration(100)).unwrap();
    world.make_node_lie(world.get_primary(), &[Misbehaviour::SelectiveDelay]);
    run_load(&mut world, to_duration(1000)).unwrap();
    world.heal_and_check().unwrap();
    world
}

#[test]
fn fixed_seeds_pass_and_reach_every_rare_path() {
    let run_share = |first| {
        Vec::from_iter(
            (first..SEED_COUNT)
                .step_by(THREAD_COUNT as usize)
                .map(run_passing_seed),
        )
    };
    let handles =
        Vec::from_iter((0..THREAD_COUNT).map(|first| std::thread::spawn(move || run_share(first))));
    let mut coverage = Coverage::default();
    for report in handles
        .into_iter()
        .flat_map(|handle| handle.join().unwrap())
    {
        coverage.add_run(&report.coverage);
    }
    let delay = Counter::Suspected(Suspicion::Delay);
    assert!(run_selective_delay().get_count(delay) > 0);
    let mut unreached = list_expected_counters();
    unreached.retain(|counter| *counter != delay);
    unreached.retain(|counter| coverage.get_count(*counter) == 0);
    assert_eq!(unreached, []);
}

#[test]
fn clients_behind_relays_complete_on_both_paths() {
    let mut coverage = Coverage::default();
    for seed in 0..24 {
        let report = run_seed(seed, choose_replica_count(seed), |configuration| {
            configuration.has_relays = true
        });
        assert_eq!(report.result, Ok(()), "--relays --seed {seed}");
        coverage.add_run(&report.coverage);
    }
    for counter in [
        Counter::RelayedReply,
        Counter::CompletedOnFastPath,
        Counter::CompletedOnCommitPath,
    ] {
        assert!(coverage.get_count(counter) > 0, "{counter:?}");
    }
}

#[test]
fn same_seed_gives_the_same_trace() {
    for seed in 0..8 {
        assert_eq!(run_passing_seed(seed), run_passing_seed(seed));
        assert_ne!(
            run_passing_seed(seed).trace_digest,
            run_passing_seed(seed + 2).trace_digest
        );
    }
}

/// `journal/simulator.md` names the bug behind each. A change of the protocol changes what a seed does, so each bug
/// also has a scripted scenario.
#[test]
fn seeds_that_once_failed_pass() {
    let transfer_livelock = [1393, 4256, 11823, 15032, 16046];
    let client_deadlocks = [13365, 19869, 1085330];
    let checker_errors = [1308, 1847, 3640, 4088, 8229, 18918, 31242, 31031232];
    for seed in [&transfer_livelock[..], &client_deadlocks, &checker_errors].concat() {
        run_passing_seed(seed);
    }
}
