//! Seeded random sequences of every command, across feature levels, restores and studies. No command and no query may
//! panic, and every entry and state must decode again: either failure would stop all nodes, also at each restart.

use std::collections::BTreeSet;
use std::panic::{RefUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use moefed_ledger::plan::plan_round;
use moefed_ledger::{Ledger, NodeStorage, Operation};
use moefed_protocol::admin::{AccountState, ActionRecord, AdminAction, Genesis, PreviousStudy, Role};
use moefed_protocol::evaluation::MetricReport;
use moefed_protocol::instructions::Reservation;
use moefed_protocol::privacy::{DeclaredNoise, NoisySum, PrivacyDeclaration, PrivacyMode, SitePrivacy};
use moefed_protocol::round::RoundRecord;
use moefed_protocol::*;
use moefed_record::{decode_exact, encode_message};

use crate::harness::{Harness, PERIOD_MS, RECORD_BYTES, create_account, create_genesis, create_node};
use crate::properties::check_invariants;
use crate::restore::{create_restore, restore_at_level};
use crate::studies::request_study;

const SEED_COUNT: u64 = 150;
const STEP_COUNT: usize = 150;
const CRITERIA: [&str; 8] = ["min:loss", "min:loss", "min:loss", "max:loss", "max:auc", "min:auc", "min:los", "off"];

struct Generator {
    seed: u64,
    draw_count: u64,
    harness: Harness,
    manifests: Vec<Arc<Manifest>>,
}

impl Generator {
    fn draw_below(&mut self, limit: u64) -> u64 {
        self.draw_count += 1;
        let hash = Hash::compute(&encode_message(&(self.seed, self.draw_count)));
        u64::from_le_bytes(*hash.0.first_chunk().unwrap()) % limit
    }

    fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.draw_below(items.len() as u64) as usize].clone()
    }

    fn draw_site(&mut self) -> String {
        format!("site-{}", self.draw_below(5))
    }

    fn draw_level(&mut self) -> FeatureLevel {
        FeatureLevel::negotiate_level(self.choose_item(&[1, 2, 3, 3, u32::MAX, u32::MAX]))
    }

    /// Returns a recent version, which may be unpublished or released, or any retained one.
    fn draw_version(&mut self) -> Version {
        let recent = (self.harness.get_study().get_latest_version().0 + 1).saturating_sub(self.draw_below(7));
        let retained = self.choose_item(&self.harness.list_versions());
        Version(self.choose_item(&[recent, recent, retained, retained, retained, retained, u64::MAX]))
    }

    fn draw_versions(&mut self) -> BTreeSet<Version> {
        (0..self.draw_below(4)).map(|_| self.draw_version()).collect()
    }

    fn draw_settings(&mut self) -> Settings {
        let mut settings = self.harness.get_study().get_settings().clone();
        match self.draw_below(8) {
            0 => settings.retained_rounds = self.choose_item(&[0, 1, 2, 5]),
            1 => settings.max_staleness = self.choose_item(&[0, 1, 3, u64::MAX]),
            2 => settings.version_history = Some(Duration::from_secs(self.choose_item(&[0, 30, 86_400, u64::MAX]))),
            3 => settings.round_duration = Duration::from_millis(self.choose_item(&[0, 100, PERIOD_MS, 1 << 34])),
            4 => {
                let reservation = Reservation { experts: [ExpertIndex(0)].into(), sites: [self.draw_site()].into() };
                settings.reservations = Some(self.choose_item(&[vec![reservation], Vec::new(), Vec::new()]));
            }
            5 => settings.outlier_rms_factor = Some(self.choose_item(&[0.0, 1.0, 300.0, f64::INFINITY])),
            _ => settings.best_metric = Some(self.choose_item(&CRITERIA).into()),
        }
        settings.restrict_to(self.harness.ledger.get_feature_level())
    }

    fn draw_action(&mut self) -> AdminAction {
        let (name, version, node_index) = (self.draw_site(), self.draw_version(), self.draw_below(8) as u32);
        let state = self.choose_item(&[AccountState::Active, AccountState::Suspended, AccountState::Revoked]);
        match self.draw_below(23) {
            0 => AdminAction::CloseRound { round: version },
            1 => AdminAction::PauseRounds,
            2 => AdminAction::FinishStudy,
            3..=5 => AdminAction::ResumeRounds,
            6 | 7 => AdminAction::PinVersion { version },
            8 | 9 => AdminAction::UnpinVersion { version },
            10..=12 => AdminAction::RevertModel { version },
            13 => AdminAction::AddAccounts { accounts: vec![create_account(&name, Role::Site)] },
            14 => AdminAction::SetAccountState { name, state },
            15 => AdminAction::RotateToken { name, token_hash: Hash::compute(&self.draw_count.to_le_bytes()) },
            16 => AdminAction::AddNode { node: create_node(node_index, None) },
            17 => AdminAction::DrainNode { name: format!("node-{node_index}") },
            18 => AdminAction::RemoveNode { name: format!("node-{node_index}") },
            _ => AdminAction::UpdateSettings { settings: self.draw_settings() },
        }
    }

    /// Also sets the magnitude of the next commits.
    fn draw_manifest(&mut self, base_version: Version) -> Arc<Manifest> {
        let site_index = self.draw_below(5) as usize;
        let mut manifest = Arc::unwrap_or_clone(self.harness.create_manifest(site_index, base_version.0));
        manifest.tokens.0.insert(ExpertIndex(0), self.choose_item(&[1, 100, 100, 100, 100, u32::MAX]));
        if self.harness.ledger.get_feature_level() >= FeatureLevel::V3 && self.draw_below(3) == 0 {
            let [gradient_deviation, delta_deviation] = [(); 2].map(|()| self.choose_item(&[1e-45, 0.01, f32::MAX]));
            let remaining_steps = self.choose_item(&[0, 5, u32::MAX]);
            let sum = NoisySum { values: vec![gradient_deviation, -delta_deviation], deviation: delta_deviation };
            let has_statistics = self.harness.ledger.get_feature_level() >= FeatureLevel::V5;
            let statistics = has_statistics.then(|| ("errors".into(), sum)).into_iter().collect();
            let noise = Some(DeclaredNoise {
                gradient_deviation,
                delta_deviation,
                max_epsilon: 1.0,
                remaining_steps,
                statistics,
            });
            manifest.privacy = Some(PrivacyDeclaration { mode: PrivacyMode::Differential, noise });
        }
        let rms = self.choose_item(&[0.0, 1e-45, 0.01, 0.01, 0.01, 0.01, 0.01, 1000.0]);
        let has_magnitudes = self.harness.ledger.get_feature_level() >= FeatureLevel::V2;
        self.harness.magnitude = has_magnitudes.then_some(Magnitude { largest_delta: rms, rms, group_rms: rms });
        manifest.into()
    }

    fn draw_report(&mut self, version: Version) -> Operation {
        let metrics = [(self.choose_item(&["loss", "loss", "auc"]).into(), self.draw_below(100) as f64)].into();
        let report = MetricReport {
            version,
            record_count: self.choose_item(&[1, 100, u32::MAX]),
            metrics,
            ..Default::default()
        };
        let sequence = self.choose_item(&[None, None, None, Some(0), Some(self.draw_count)]);
        Operation::ReportMetrics { site: self.draw_site(), report, sequence }
    }

    fn draw_operation(&mut self) -> Operation {
        let (site, version) = (self.draw_site(), self.draw_version());
        let new_manifest = self.draw_manifest(version);
        self.manifests.truncate(3);
        self.manifests.insert(0, new_manifest);
        let manifest = self.choose_item(&self.manifests.clone());
        let (id, base_version, number) = (manifest.compute_id(), manifest.base_version, self.draw_below(8));
        let (kind, harness) = (self.draw_below(25), &self.harness);
        match kind {
            0 | 1 => Operation::BeginSubmission(manifest),
            2 | 3 => harness.create_registration(&manifest),
            4 | 5 => harness.create_commit(&manifest),
            6 => Operation::RecordStaleRefusal { site, id, base_version },
            7 => Operation::CheckDeadline { round: harness.get_study().get_open_round() },
            8 => Operation::ReleaseRound { round: harness.get_study().get_oldest_round().unwrap() },
            9 => Operation::ReleaseVersions(self.draw_versions()),
            10 => Operation::HoldVersions(self.draw_versions()),
            11 => harness.get_study().plan_manifest_archival().unwrap_or(Operation::ArchiveManifests(vec![id])),
            12 => Operation::EvictSubmissions(harness.get_study().list_evictable_submissions()),
            13 => Operation::SetNodeFailed { node: NodeId(number as u32), is_failed: self.draw_below(2) == 0 },
            14 => {
                let (mode, charge_id) = (PrivacyMode::Differential, Some(id.0));
                let privacy = SitePrivacy { mode, charge_count: number, charge_id, max_epsilon: 1.0 };
                Operation::WitnessCharges { site, privacy }
            }
            15 => harness.create_publication(version),
            16 => harness.create_indexing(1 << number),
            17 => Operation::SetStudyReadOnly,
            18 => Operation::CheckToken {
                token_hash: Hash::compute(site.as_bytes()),
                operation: self.draw_operation().into(),
            },
            19 | 20 => {
                let storage_bytes = self.choose_item(&[0, 20, 35, 50, 70, 1 << 40]) * RECORD_BYTES;
                let storage = NodeStorage {
                    disk_bytes: u64::MAX,
                    storage_bytes,
                    reserved_bytes: number * RECORD_BYTES,
                    is_available: number > 0,
                };
                let nodes = (0..8).filter(|_| self.draw_below(4) > 0);
                Operation::DeclareStorage(nodes.map(|node| (NodeId(node), storage)).collect())
            }
            21 => Operation::SetLeases(vec![(id, number < 3)]),
            22 => {
                let stripe_bytes = vec![RECORD_BYTES; harness.get_study().get_placement().stripes.len()];
                Operation::RecordRoundBytes {
                    round: harness.get_study().find_uncounted_round().unwrap_or(version),
                    stripe_bytes,
                }
            }
            _ => self.draw_report(version),
        }
    }

    fn run_checked<T>(&mut self, command: impl FnOnce(&mut Harness) -> T) {
        let previous = self.harness.ledger.clone();
        command(&mut self.harness);
        let ledger = &self.harness.ledger;
        assert!(decode_exact::<Ledger>(&encode_message(ledger)).unwrap() == *ledger, "the snapshot has another state");
        for (index, study) in ledger.iterate_studies().filter(|(_, study)| study.is_open()) {
            check_invariants(previous.get_study(index).filter(|it| it.is_open()).unwrap_or(study), study);
            check_state(study);
        }
    }

    fn apply_operation(&mut self, operation: Operation) {
        self.run_checked(|harness| harness.apply(operation));
    }

    fn publish_round(&mut self) {
        self.apply_operation(self.harness.create_publication(self.harness.get_study().get_latest_version().get_next()));
    }

    /// Sometimes stops before the close or the publication.
    fn run_round(&mut self) {
        self.publish_round();
        let version = self.harness.get_study().get_latest_version();
        for _ in 0..=self.draw_below(3) {
            let (report, manifest) = (self.draw_report(version), self.draw_manifest(version));
            self.apply_operation(report);
            self.apply_operation(Operation::BeginSubmission(manifest.clone()));
            self.apply_operation(self.harness.create_commit(&manifest));
        }
        if self.draw_below(8) > 0 {
            self.run_checked(Harness::close_round);
        }
        if self.draw_below(8) > 0 {
            self.publish_round();
        }
    }

    fn restore_backup(&mut self) {
        let level = self.draw_level().max(self.harness.ledger.get_feature_level()).max(FeatureLevel::V2);
        let mut restore = create_restore(&self.harness);
        restore.version = Version(restore.backup.version.0 + self.choose_item(&[1, 1000]));
        let target = self.choose_item(&Vec::from_iter(restore.backup.stripe_hashes.keys().copied()));
        restore.reverted_to = self.choose_item(&[None, Some(target)]);
        for request_id in 0..self.draw_below(6) {
            let (operator, action) = ("operator".into(), self.draw_action());
            let record = ActionRecord { request_id, operator, time_ms: 0, action, version: None };
            restore.later_actions.extend((record.get_required_level() <= level).then_some(record));
        }
        self.harness = restore_at_level(&self.harness, restore, level);
    }

    fn start_study(&mut self, previous_study: Option<PreviousStudy>, level: FeatureLevel) {
        let mut genesis = Genesis { previous_study, ..create_genesis(5, 0, 2) };
        genesis.settings.best_metric = Some(self.choose_item(&CRITERIA).into());
        genesis.settings = genesis.settings.restrict_to(level);
        self.harness = Harness::default();
        self.harness.apply(Operation::CreateCluster(Arc::new(genesis)).wrap_first_entry(level)).unwrap();
        self.harness.apply(Operation::OpenCluster).unwrap();
    }

    fn start_next_study(&mut self) {
        let ledger = &self.harness.ledger;
        let previous_study = PreviousStudy {
            final_version: ledger.get_latest_version(),
            restores: ledger.get_restores().clone(),
            account_states: Default::default(),
            site_privacy: ledger.get_site_privacy().clone(),
            ..PreviousStudy::default()
        };
        self.start_study(Some(previous_study), ledger.get_feature_level().max(FeatureLevel::V3));
    }

    fn run_step(&mut self) {
        // The proposers' clocks differ.
        self.harness.time_ms = (self.harness.time_ms + self.draw_below(PERIOD_MS)).saturating_sub(PERIOD_MS / 4);
        let kind = self.draw_below(200);
        self.run_command(kind);
    }

    /// Addresses one of up to three studies. A command must not change another study's round or settings.
    fn run_step_in_any_study(&mut self) {
        let indexes = Vec::from_iter(self.harness.ledger.iterate_studies().map(|(index, _)| index));
        self.harness.study = self.choose_item(&indexes);
        self.harness.time_ms += self.draw_below(PERIOD_MS);
        let (name, study) = (self.choose_item(&["sepsis", "stroke"]), self.harness.get_study());
        let deletion =
            AdminAction::DeleteStudy { name: study.get_study_name().into(), id: study.get_ancestry().get_root().id };
        match self.draw_below(200) {
            0..=19 => self.run_checked(|harness| request_study(harness, name, Default::default())),
            20..=29 => self.run_checked(|harness| harness.execute(deletion)),
            _ if !self.harness.get_study().is_open() => self.apply_operation(Operation::OpenCluster),
            _ => {
                let (previous_rounds, kind) = (self.list_other_rounds(), 7 + self.draw_below(193));
                self.run_command(kind);
                assert_eq!(self.list_other_rounds(), previous_rounds);
            }
        }
    }

    fn list_other_rounds(&self) -> Vec<(Version, Option<RoundRecord>, Settings, bool)> {
        let studies = self.harness.ledger.iterate_studies().filter(|(index, _)| *index != self.harness.study);
        let describe = |(_, it): (_, &Ledger)| {
            (
                it.get_latest_version(),
                it.build_round_record(it.get_open_round())
                    .map(|record| RoundRecord { uncounted_sites: Default::default(), ..record }),
                it.get_settings().clone(),
                it.is_paused(),
            )
        };
        studies.map(describe).collect()
    }

    fn run_command(&mut self, kind: u64) {
        match kind {
            0 => self.start_next_study(),
            1..=3 => self.restore_backup(),
            4..=6 => {
                let feature_level = self.draw_level();
                self.apply_operation(Operation::RaiseFeatureLevel { feature_level });
            }
            7..=9 => self.run_checked(|harness| harness.begin_moves(&[])),
            10..=12 => self.run_checked(Harness::complete_moves),
            13..=69 => {
                let action = self.draw_action();
                self.run_checked(|harness| harness.execute(action));
            }
            70..=129 => {
                let operation = self.draw_operation();
                self.apply_operation(operation);
            }
            _ => self.run_round(),
        }
    }
}

fn check_state(ledger: &Ledger) {
    let backup = ledger.create_backup(0).unwrap();
    assert!(ledger.find_best_version().is_none_or(|best| backup.stripe_hashes.contains_key(&best.version)));
    for round in ledger.get_closing_round().into_iter().chain([ledger.get_open_round()]) {
        assert!(ledger.build_round_record(round).is_some() && plan_round(ledger, round, &Default::default()).is_some());
    }
    assert!(ledger.get_pending_count() >= ledger.list_evictable_submissions().len());
    assert!(ledger.list_releasable_versions().is_disjoint(ledger.get_pinned_versions()));
    assert!(crate::privacy::estimate_merged_noise(ledger, "site-0").shared.is_none_or(f32::is_finite));
}

fn run_seeds(default_count: u64, run_generator: impl Fn(Generator) + RefUnwindSafe) {
    let run_seed =
        |seed| run_generator(Generator { seed, draw_count: 0, harness: Harness::default(), manifests: Vec::new() });
    let seed_count = std::env::var("MOEFED_LEDGER_SEEDS").map_or(default_count, |count| count.parse().unwrap());
    let failing_seeds = Vec::from_iter((0..seed_count).filter(|seed| catch_unwind(|| run_seed(*seed)).is_err()));
    assert!(failing_seeds.is_empty(), "failing seeds: {failing_seeds:?}");
}

#[test]
fn no_sequence_of_commands_panics_or_gives_a_state_that_cannot_be_decoded() {
    run_seeds(SEED_COUNT, |mut generator| {
        let level = generator.draw_level();
        generator.start_study(None, level);
        (0..STEP_COUNT).for_each(|_| generator.run_step());
    });
}

#[test]
fn no_sequence_of_commands_in_three_studies_panics_or_changes_another_study() {
    run_seeds(SEED_COUNT / 5, |mut generator| {
        generator.start_study(None, FeatureLevel::LATEST);
        (0..STEP_COUNT).for_each(|_| generator.run_step_in_any_study());
    });
}
