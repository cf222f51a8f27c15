//! A fixed set of seeds. Replay a failure with `cargo run --profile simulation -p moefed-determinism -- --first-seed N --log info`.

use std::collections::BTreeSet;

use moefed_determinism::{
    Outcome, run_disks_seed, run_double_failure_seed, run_full_disks_seed, run_mistakes_seed, run_outage_seed,
    run_punctuality_seed, run_quantized_seed, run_restore_seed, run_seed, run_seeds, run_studies_seed,
};
use moefed_platform::process::get_core_count;
use parking_lot::Mutex;

/// Asserts that no seed has a violation, and returns the names of the events that the seeds reached.
fn check_seeds(run_seed: fn(u64) -> Outcome, seeds: std::ops::Range<u64>) -> BTreeSet<String> {
    let (violations, events) = (Mutex::new(Vec::new()), Mutex::new(BTreeSet::new()));
    run_seeds(run_seed, seeds, get_core_count(), |seed, outcome| {
        violations.lock().extend(outcome.violations.iter().map(|violation| format!("seed {seed}: {violation}")));
        events.lock().extend(outcome.coverage.into_keys());
    });
    assert_eq!(violations.into_inner(), [] as [String; 0]);
    events.into_inner()
}

#[test]
fn punctual_sites_are_on_time_under_every_disturbance() {
    let events = check_seeds(run_punctuality_seed, 0..60);
    assert_eq!(events.len(), 13, "{events:?}");
}

#[test]
fn sites_are_on_time_when_two_nodes_or_a_zone_and_a_node_are_lost() {
    let events = check_seeds(run_double_failure_seed, 0..40);
    assert_eq!(events.iter().filter(|event| !event.starts_with("overhead")).count(), 10, "{events:?}");
}

#[test]
fn outages_of_two_replicas_keep_every_promise() {
    let events = check_seeds(run_outage_seed, 0..100);
    for event in ["substitute", "second substitute", "former substitute", "substitute during a move", "fault Wipe"] {
        assert!(events.contains(event), "no seed reached {event:?}");
    }
}

#[test]
fn rounds_proceed_on_small_disks_of_unequal_size() {
    // These pin every version on three nodes. Whether any of them blocks a round changes with any build.
    const PINNING_SEEDS: [u64; 8] = [1000, 1002, 1003, 1049, 1072, 1088, 1109, 1134];
    let mut events = check_seeds(run_disks_seed, 0..40);
    events.extend(check_seeds(|index| run_disks_seed(PINNING_SEEDS[index as usize]), 0..PINNING_SEEDS.len() as u64));
    let blocking_events = check_seeds(run_full_disks_seed, 0..4);
    assert!(blocking_events.contains("unpin"), "{blocking_events:?}");
    events.extend(blocking_events);
    assert_eq!(events.len(), 8, "{events:?}");
}

#[test]
fn restores_keep_every_promise_when_old_disks_return() {
    let events = check_seeds(run_restore_seed, 0..40);
    assert_eq!(events.len(), 5, "{events:?}");
}

#[test]
fn fixed_seeds_keep_every_promise_and_reach_every_fault() {
    let events = check_seeds(run_seed, 0..400);
    let count_events = |prefix: &str| events.iter().filter(|event| event.starts_with(prefix)).count();
    assert_eq!((count_events("fault "), count_events("action ")), (27, 9), "{events:?}");
    for event in [
        "receipt Deferred",
        "receipt Refused Duplicate",
        "receipt Refused StaleBase",
        "durability check",
        "progress check",
    ] {
        assert!(events.contains(event), "no seed reached {event:?}");
    }
}

#[test]
fn three_studies_with_overlapping_sites_keep_every_promise() {
    let events = check_seeds(run_studies_seed, 0..40);
    for event in
        ["study deleted", "outsider refused", "fault Wipe", "fault CrashAll", "action Revert", "progress check"]
    {
        assert!(events.contains(event), "no seed reached {event:?}");
    }
}

#[test]
fn rounds_resume_after_mistakes_in_training_and_settings() {
    let events = check_seeds(run_mistakes_seed, 0..40);
    for event in [
        "receipt Refused Outlier",
        "receipt Refused ReservedExpert",
        "receipt Refused StudyFinished",
        "round with only refusals",
        "loop ended by a finish",
    ] {
        assert!(events.contains(event), "no seed reached {event:?}");
    }
}

#[test]
fn sites_that_switch_between_quantized_and_lossless_keep_every_promise() {
    assert!(check_seeds(run_quantized_seed, 400..440).contains("quantized copy"));
}

#[test]
#[cfg_attr(not(tokio_unstable), ignore = "RUSTFLAGS has replaced the flags in .cargo/config.toml")]
fn seed_replays_identically_on_another_thread() {
    for seed in 0..10 {
        let replay = std::thread::spawn(move || run_seed(seed));
        assert_eq!(run_seed(seed), replay.join().unwrap());
    }
}
