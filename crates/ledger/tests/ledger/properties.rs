//! The promises and invariants, over random sequences of commands.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use moefed_ledger::{Ledger, Operation};
use moefed_protocol::admin::AdminAction;
use moefed_protocol::{Manifest, NodeId, Receipt, SubmissionId, Version};
use moefed_record::{decode_message, encode_message};
use proptest::prelude::*;

use crate::harness::{Harness, PERIOD_MS, create_genesis, create_node};

#[derive(Clone, Debug)]
enum Step {
    /// The base is `age` versions before the one after the latest.
    Begin {
        site: usize,
        age: u64,
    },
    RepeatBegin(prop::sample::Index),
    /// Counted from the most recent begin.
    Commit(usize),
    CheckDeadline {
        time_ms: u64,
    },
    Close,
    Publish,
    Release {
        age: u64,
    },
    Revert {
        age: u64,
    },
    UpdateRetention {
        retained_rounds: u64,
        max_staleness: u64,
    },
    AddNode(u32),
    RemoveNode(u32),
    SetFailed(u32, bool),
    BeginMoves {
        down_node: u32,
    },
    CompleteMoves,
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        10 => (0..4usize, 0..4u64).prop_map(|(site, age)| Step::Begin { site, age }),
        3 => any::<prop::sample::Index>().prop_map(Step::RepeatBegin),
        10 => (0..6usize).prop_map(Step::Commit),
        2 => (0..20 * PERIOD_MS).prop_map(|time_ms| Step::CheckDeadline { time_ms }),
        3 => Just(Step::Close),
        4 => Just(Step::Publish),
        1 => (0..4u64).prop_map(|age| Step::Release { age }),
        1 => (0..4u64).prop_map(|age| Step::Revert { age }),
        1 => (1..4u64, 0..4u64).prop_map(|(retained_rounds, max_staleness)| Step::UpdateRetention { retained_rounds, max_staleness }),
        1 => (0..9u32).prop_map(Step::AddNode),
        1 => (0..9u32).prop_map(Step::RemoveNode),
        1 => (0..9u32, any::<bool>()).prop_map(|(node, is_failed)| Step::SetFailed(node, is_failed)),
        2 => (0..18u32).prop_map(|down_node| Step::BeginMoves { down_node }),
        1 => Just(Step::CompleteMoves),
    ]
}

#[derive(Default)]
struct History {
    manifests: Vec<Arc<Manifest>>,
    receipts: BTreeMap<SubmissionId, Receipt>,
}

impl History {
    fn record_answer(&mut self, manifest: &Manifest, answer: Option<Receipt>) {
        let previous = self.receipts.get(&manifest.compute_id());
        assert!(previous.is_none() || previous == answer.as_ref(), "{previous:?} became {answer:?}");
        self.receipts.extend(answer.map(|receipt| (receipt.submission_id, receipt)));
    }

    fn begin(&mut self, harness: &mut Harness, manifest: Arc<Manifest>) {
        if let Ok(answer) = harness.begin(&manifest) {
            self.record_answer(&manifest, answer);
            self.manifests.push(manifest);
        }
    }

    fn execute_step(&mut self, harness: &mut Harness, step: Step) {
        let latest_version = harness.ledger.get_latest_version().0;
        match step {
            Step::Begin { site, age } => {
                let manifest = harness.create_manifest(site, (latest_version + 1).saturating_sub(age));
                self.begin(harness, manifest);
            }
            Step::RepeatBegin(_) if self.manifests.is_empty() => {}
            Step::RepeatBegin(index) => self.begin(harness, index.get(&self.manifests).clone()),
            Step::Commit(age) => {
                // A duplicate's refusal need not be recorded, and a client never commits a refused submission.
                let manifest = self.manifests.iter().rev().nth(age).cloned();
                if let Some((manifest, receipt)) =
                    manifest.and_then(|manifest| Some((manifest.clone(), harness.commit(&manifest)?)))
                {
                    self.record_answer(&manifest, Some(receipt));
                }
            }
            Step::CheckDeadline { time_ms } => {
                harness.time_ms = time_ms;
                harness.apply(Operation::CheckDeadline { round: harness.ledger.get_open_round() }).unwrap();
            }
            Step::Close => drop(harness.close_round()),
            Step::Publish => drop(harness.apply(harness.create_publication(Version(latest_version + 1)))),
            Step::Release { age } => {
                harness
                    .apply(Operation::ReleaseRound { round: Version((latest_version + 1).saturating_sub(age)) })
                    .unwrap();
            }
            Step::Revert { age } => {
                let _ =
                    harness.execute(AdminAction::RevertModel { version: Version(latest_version.saturating_sub(age)) });
            }
            Step::UpdateRetention { retained_rounds, max_staleness } => harness.update_settings(|settings| {
                (settings.retained_rounds, settings.max_staleness) = (retained_rounds, max_staleness);
            }),
            Step::AddNode(index) => {
                drop(harness.execute(AdminAction::AddNode { node: create_node(index, Some(index % 3)) }))
            }
            Step::RemoveNode(index) => drop(harness.execute(AdminAction::RemoveNode { name: format!("node-{index}") })),
            Step::SetFailed(index, is_failed) => {
                drop(harness.apply(Operation::SetNodeFailed { node: NodeId(index), is_failed }))
            }
            Step::BeginMoves { down_node } => drop(harness.begin_moves(&[down_node])),
            Step::CompleteMoves => harness.complete_moves(),
        }
    }
}

pub fn check_invariants(previous: &Ledger, ledger: &Ledger) {
    assert!(ledger.get_latest_version() >= previous.get_latest_version());
    assert!(ledger.get_version(ledger.get_latest_version()).is_some());
    for (_, record) in ledger.iterate_submissions() {
        assert!(ledger.get_version(record.manifest.base_version).is_some(), "the base of {record:?} is released");
        let published_round = record.round.filter(|round| *round <= ledger.get_latest_version());
        for version in published_round.into_iter().flat_map(|round| [round, Version(round.0 - 1)]) {
            assert!(ledger.get_version(version).is_some(), "{record:?} cannot be audited");
        }
    }
    for (id, record) in previous.iterate_submissions() {
        let is_unpublished = record.round.is_some_and(|round| round > ledger.get_latest_version());
        assert!(!is_unpublished || ledger.get_submission(id).is_some(), "{record:?} was released unpublished");
    }
    for (before, after) in previous.get_placement().stripes.iter().zip(ledger.get_placement().stripes.iter()) {
        assert!(before == after || after.epoch > previous.get_placement().epoch);
        assert!(after.replicas.iter().all(|node| before.is_held_by(*node)), "a replica appeared without a move");
        assert_eq!(BTreeSet::from_iter(after.iterate_holders()).len(), 3 + usize::from(after.replica_move.is_some()));
        assert!(after.iterate_holders().all(|node| ledger.get_node(node).is_some()));
    }
    assert!([3, 5].contains(&ledger.iterate_nodes().filter(|node| node.is_voter).count()));
}

/// Publishes whatever is outstanding, then compares the round records with what the sites were told.
fn check_exactly_once(harness: &mut Harness, history: &mut History) {
    while harness.ledger.get_closing_round().is_some() || harness.close_round().is_ok() {
        harness.publish_round();
    }
    for manifest in history.manifests.clone() {
        history.begin(harness, manifest);
    }
    let (mut counted, mut site_bases, mut last_revert) = (BTreeMap::new(), BTreeSet::new(), Version(0));
    for record in (1..=harness.ledger.get_latest_version().0).map(|round| harness.read_round_record(round)) {
        last_revert = record.reverted_to.map_or(last_revert, |_| record.round);
        for contribution in record.contributions {
            assert!(counted.insert(contribution.submission_id, record.round).is_none());
            assert!(site_bases.insert((contribution.site, contribution.base_version)));
            assert!((last_revert..record.round).contains(&contribution.base_version));
        }
    }
    let acknowledged = history.receipts.iter().filter_map(|(id, receipt)| Some((*id, receipt.round?)));
    assert_eq!(counted, acknowledged.collect());
}

proptest! {
    #[test]
    fn receipts_are_final_and_each_acknowledged_submission_counts_exactly_once(
        steps in prop::collection::vec(generate_step(), 1..200),
    ) {
        let (mut harness, mut history) = (Harness::from_genesis(create_genesis(5, 3, 2)), History::default());
        for step in steps {
            let previous = harness.ledger.clone();
            history.execute_step(&mut harness, step);
            check_invariants(&previous, &harness.ledger);
        }
        prop_assert_eq!(&decode_message::<Ledger>(&encode_message(&harness.ledger)).unwrap(), &harness.ledger);
        check_exactly_once(&mut harness, &mut history);
        harness.settle_placement(&[]);
    }
}
