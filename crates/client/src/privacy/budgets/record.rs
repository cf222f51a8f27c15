//! The contents of `patient-budgets`: what each patient has spent in each study, and the head that the cluster witnesses.
//!
//! Format 1, which every release reads, is written as long as it loses nothing. Earlier releases refuse format 2, and
//! must: they would ignore the other studies' spending and the exclusions.

use std::collections::{BTreeMap, BTreeSet};

use moefed_protocol::evaluation::MetricReport;
use moefed_protocol::study::DEFAULT_STUDY_NAME;
use moefed_protocol::{Hash, SubmissionId, TimelineId};
use moefed_record::{RecordError, decode_message, decode_record, encode_record, split_record};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use super::charge::{Charge, Release};
use crate::privacy::ChargedStatistics;
use crate::privacy::accountant::Cost;
use crate::privacy::campaign::{Campaign, ChargeKind};

const SINGLE_STUDY_FORMAT: u32 = 1;
const SHARED_FORMAT: u32 = 2;
/// More than can be spooled at once: a study has one undecided step, and its acknowledged ones are soon published.
const NAMED_SUBMISSION_COUNT: usize = 16;

/// The keyed hash of a patient's identifier.
pub(super) type PatientHash = u128;

/// Only the process that has the study open changes it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct StudyRecord {
    pub spent_costs: BTreeMap<PatientHash, Cost>,
    /// What a patient who was in every charge of this study, and of no other, would have spent.
    pub max_spent_cost: Cost,
    pub campaign: Option<Campaign>,
    pub submissions: Vec<SubmissionId>,
    /// Those of the latest evaluated version.
    pub reports: Vec<MetricReport>,
    /// See [`super::BudgetState::root_id`].
    #[serde(default)]
    pub root_id: Option<TimelineId>,
    #[serde(default)]
    pub statistics: ChargedStatistics,
}

impl StudyRecord {
    pub fn get_spent_cost(&self, patient: PatientHash) -> Cost {
        self.spent_costs.get(&patient).copied().unwrap_or(0)
    }

    pub fn add_charge(&mut self, patients: &[PatientHash], charge: Charge, release: Release) {
        for (patient, cost) in patients.iter().zip(charge.costs) {
            *self.spent_costs.entry(*patient).or_default() += cost;
        }
        self.max_spent_cost += charge.summed_bound.increase;
        if std::mem::replace(&mut self.root_id, charge.campaign.root_id) != self.root_id {
            self.reports.clear();
        }
        if charge.kind != ChargeKind::Statistics {
            self.campaign = Some(charge.campaign);
        }
        match release {
            Release::Submission(id) => {
                self.submissions.insert(0, id);
                self.submissions.truncate(NAMED_SUBMISSION_COUNT);
            }
            Release::Reports(reports) => {
                self.reports.retain(|other| reports.iter().all(|report| other.version == report.version));
                self.reports.extend(reports);
            }
            Release::Statistics(added) => self.statistics.add_reports(added),
            Release::Absence => {}
        }
    }
}

/// The spending of a patient who was in every charge of every study, under no limit of a study or of a reservation.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct JointBound {
    /// The highest lifetime budget that any charge has had.
    pub budget: Cost,
    pub spent_cost: Cost,
}

/// Names the latest state of the record that may be offered to the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Head {
    pub charge_count: u64,
    pub charge_id: Option<Hash>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct BudgetRecord {
    pub key_hash: Option<Hash>,
    pub head: Head,
    /// Charges were added while `head` was not known to be witnessed. The next head covers them.
    pub has_uncounted_charges: bool,
    pub studies: BTreeMap<String, StudyRecord>,
    /// `None` in format 1, whose one study's bound serves.
    pub joint_bound: Option<JointBound>,
    pub excluded_patients: BTreeSet<PatientHash>,
}

/// The fields of format 1 beside those of the default study's [`StudyRecord`], which are in the same map.
#[derive(Deserialize)]
struct SingleStudyHeader {
    key_hash: Option<Hash>,
    charge_count: u64,
    charge_id: Option<Hash>,
}

/// `serde(flatten)` cannot buffer 128-bit keys.
#[derive(Serialize)]
struct SingleStudyRecord<'a> {
    key_hash: Option<Hash>,
    charge_count: u64,
    charge_id: Option<Hash>,
    spent_costs: &'a BTreeMap<PatientHash, Cost>,
    max_spent_cost: Cost,
    campaign: &'a Option<Campaign>,
    submissions: &'a [SubmissionId],
    reports: &'a [MetricReport],
    /// An earlier release drops them, which costs another charge and refunds none.
    statistics: &'a ChargedStatistics,
}

impl BudgetRecord {
    pub fn decode(encoded: &[u8]) -> Result<Self, RecordError> {
        let (SINGLE_STUDY_FORMAT, message) = split_record(encoded)? else {
            return decode_record(SHARED_FORMAT, encoded);
        };
        let SingleStudyHeader { key_hash, charge_count, charge_id } = decode_message(message)?;
        let studies = [(DEFAULT_STUDY_NAME.into(), decode_message(message)?)].into();
        Ok(Self { key_hash, head: Head { charge_count, charge_id }, studies, ..Self::default() })
    }

    pub fn encode(&self) -> Vec<u8> {
        if self.is_shared() || self.has_uncounted_charges {
            return encode_record(SHARED_FORMAT, self);
        }
        let (key_hash, Head { charge_count, charge_id }) = (self.key_hash, self.head);
        let StudyRecord {
            ref spent_costs,
            max_spent_cost,
            ref campaign,
            ref submissions,
            ref reports,
            ref statistics,
            root_id: _,
        } = self.get_study(DEFAULT_STUDY_NAME);
        let record = SingleStudyRecord {
            key_hash,
            charge_count,
            charge_id,
            spent_costs,
            max_spent_cost,
            campaign,
            submissions,
            reports,
            statistics,
        };
        encode_record(SINGLE_STUDY_FORMAT, &record)
    }

    /// Returns whether anything but the default study's process has written the record.
    pub fn is_shared(&self) -> bool {
        !self.excluded_patients.is_empty() || self.studies.keys().any(|study| study != DEFAULT_STUDY_NAME)
    }

    pub fn get_study(&self, study: &str) -> StudyRecord {
        self.studies.get(study).cloned().unwrap_or_default()
    }

    pub fn sum_spent_costs(&self, patient: PatientHash) -> Cost {
        self.studies.values().map(|study| study.get_spent_cost(patient)).sum()
    }

    pub fn sum_study_bounds(&self) -> Cost {
        self.studies.values().map(|study| study.max_spent_cost).sum()
    }

    /// Returns the joint bound for a charge under the lifetime budget `budget`. A raise counts as spent, which keeps the
    /// bound valid for the charges that other studies have planned.
    pub fn get_joint_bound(&self, budget: Cost) -> JointBound {
        let Some(bound) = self.joint_bound else {
            return JointBound { budget: budget.max(self.sum_study_bounds()), spent_cost: self.sum_study_bounds() };
        };
        let raise = budget.saturating_sub(bound.budget);
        JointBound { budget: bound.budget + raise, spent_cost: bound.spent_cost + raise }
    }

    /// Returns the most that any patient can have spent. It does not depend on the patients.
    pub fn get_max_spent_cost(&self) -> Cost {
        self.sum_study_bounds().min(self.joint_bound.map_or(Cost::MAX, |bound| bound.spent_cost))
    }

    /// Returns the count of the first head that covers all charges so far.
    pub fn get_covering_count(&self) -> u64 {
        self.head.charge_count + u64::from(self.has_uncounted_charges)
    }

    /// Replaces the head if it is `witnessed_head` and does not cover all charges. Returns whether it has.
    pub fn advance_head(&mut self, witnessed_head: Option<Head>) -> bool {
        let advances = self.has_uncounted_charges && witnessed_head == Some(self.head);
        if advances {
            let charge_id = Some(Hash(StdRng::from_os_rng().random()));
            (self.head, self.has_uncounted_charges) =
                (Head { charge_count: self.get_covering_count(), charge_id }, false);
        }
        advances
    }
}
