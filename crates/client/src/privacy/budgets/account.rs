//! One study's view of the record, and its held charges. Methods block, and those that take `&mut self` and a directory
//! require its lock, except [`StudyAccount::plan_charge`].

use std::collections::{BTreeSet, VecDeque};
use std::io::ErrorKind;

use moefed_platform::process::get_unix_millis;
use moefed_protocol::evaluation::{MetricReport, check_metric_count};
use moefed_protocol::privacy::{PrivacyConfig, SitePrivacy};
use moefed_protocol::study::DEFAULT_STUDY_NAME;
use moefed_protocol::{Hash, TimelineId};

use super::charge::{BoundIncrease, Charge, ChargeCommit, Release};
use super::directory::{BudgetDirectory, PatientKey};
use super::record::{BudgetRecord, Head, JointBound, PatientHash, StudyRecord};
use super::reservation::Reservation;
use super::service::BudgetState;
use crate::privacy::accountant::{Cost, compute_budget, convert_to_epsilon};
use crate::privacy::campaign::{ChargeKind, ChargeTerms, MAX_FIRST_STEP_FACTOR, advance_campaign};
use crate::privacy::log::{LogEntry, ReportLogEntry, append_entry, has_sent_report};
use crate::{ClientError, Result};

/// A failed step plans an evaluation in its place, so a plan outlives the next one.
const RETAINED_PLAN_COUNT: usize = 8;

/// What the study may spend until its next release or round.
struct Allowance {
    reservation: Reservation,
    /// The record at the time of the reservation, with the study's held charges.
    record: BudgetRecord,
    budget: Cost,
    /// `None` while no charge is held.
    held_charges: Option<HeldCharges>,
    plans: VecDeque<Plan>,
}

#[derive(Clone, Copy)]
struct HeldCharges {
    key_hash: Hash,
    joint_increase: Cost,
}

struct Plan {
    charge: Charge,
    patients: Vec<PatientHash>,
    key_hash: Hash,
}

pub(super) struct StudyAccount {
    study: String,
    pub config: PrivacyConfig,
    pub max_study_epsilon: Option<f64>,
    /// As this process last read or wrote it.
    record: BudgetRecord,
    witnessed_head: Option<Head>,
    /// The count of the first head that covers the study's durable charges.
    required_count: u64,
    has_logged_reports: bool,
    allowance: Option<Allowance>,
    plan_count: u64,
    pub is_holding: bool,
    held_log_entries: VecDeque<LogEntry>,
}

fn create_plan_error() -> ClientError {
    let message = "the patients' budgets are not witnessed, or were charged since this charge was planned";
    ClientError::InvalidInput(message.into())
}

impl StudyAccount {
    pub fn new(study: String, config: PrivacyConfig, record: BudgetRecord) -> Self {
        Self {
            study,
            config,
            max_study_epsilon: None,
            required_count: record.get_covering_count(),
            record,
            witnessed_head: None,
            has_logged_reports: false,
            allowance: None,
            plan_count: 0,
            is_holding: false,
            held_log_entries: VecDeque::new(),
        }
    }

    pub fn get_key_hash(&self) -> Option<Hash> {
        self.record.key_hash
    }

    fn compute_lifetime_budget(&self) -> Cost {
        compute_budget(self.config.get_epsilon(), self.config.get_delta())
    }

    fn compute_study_budget(&self) -> Cost {
        let epsilon = self.config.get_epsilon().min(self.max_study_epsilon.unwrap_or(f64::INFINITY));
        compute_budget(epsilon, self.config.get_delta())
    }

    fn compute_max_epsilon(&self) -> f64 {
        convert_to_epsilon(self.record.get_max_spent_cost(), self.config.get_delta())
    }

    fn has_held_charges(&self) -> bool {
        self.allowance.as_ref().is_some_and(|allowance| allowance.held_charges.is_some())
    }

    pub fn is_witnessed(&self) -> bool {
        self.witnessed_head.is_some_and(|head| head.charge_count >= self.required_count) && self.has_logged_reports
    }

    pub fn get_state(&self) -> BudgetState {
        let (empty_study, latest_record) =
            (StudyRecord::default(), self.allowance.as_ref().map_or(&self.record, |it| &it.record));
        let [charged, latest] =
            [&self.record, latest_record].map(|it| it.studies.get(&self.study).unwrap_or(&empty_study));
        BudgetState {
            root_id: latest.root_id,
            charged_submissions: charged.submissions.clone(),
            held_submissions: latest
                .submissions
                .iter()
                .filter(|id| !charged.submissions.contains(id))
                .copied()
                .collect(),
            charged_reports: if charged.root_id == latest.root_id { charged.reports.clone() } else { Vec::new() },
            latest_reports: latest.reports.clone(),
            charged_statistics: charged.statistics.clone(),
            is_holding: self.is_holding,
            is_witnessed: self.is_witnessed(),
        }
    }

    /// Reads what the other studies have written. A file that was lost, damaged or rolled back since the last read is
    /// replaced from memory, and the cluster then finds out whether that lacks another study's charge.
    fn refresh_record(&mut self, directory: &BudgetDirectory) -> Result<()> {
        let mut record = match directory.read_record() {
            Err(ClientError::Storage { cause, .. })
                if cause.kind() == ErrorKind::InvalidData && self.record.get_covering_count() > 0 =>
            {
                BudgetRecord::default()
            }
            result => result?,
        };
        let get_position = |record: &BudgetRecord| (record.head.charge_count, record.has_uncounted_charges);
        let is_outdated = get_position(&record) < get_position(&self.record);
        if is_outdated || !record.excluded_patients.is_superset(&self.record.excluded_patients) {
            tracing::warn!(
                "the record of the patients' budgets has gone back while the site ran, and is written again"
            );
            let excluded_patients = &record.excluded_patients | &self.record.excluded_patients;
            let key_hash = self.record.key_hash.or(record.key_hash);
            record =
                BudgetRecord { key_hash, excluded_patients, ..if is_outdated { self.record.clone() } else { record } };
            directory.write_record(&record)?;
        }
        if record.get_study(&self.study) != self.record.get_study(&self.study) {
            return Err(directory.create_rollback_error(format!("study {:?} has other charges in it", self.study)));
        }
        self.record = record;
        Ok(())
    }

    fn write_record(&mut self, directory: &BudgetDirectory, record: BudgetRecord) -> Result<()> {
        let result = directory.write_record(&record);
        // The rename may have succeeded, and only the sync of the directory failed. A witness repeats that.
        if result.is_ok() || directory.read_record().is_ok_and(|stored| stored.encode() == record.encode()) {
            self.record = record;
        }
        result
    }

    /// Returns the head to offer to the cluster, which survives a power loss.
    pub fn begin_witness(&mut self, directory: &BudgetDirectory) -> Result<SitePrivacy> {
        self.refresh_record(directory)?;
        let mut record = self.record.clone();
        if record.advance_head(self.witnessed_head) {
            self.write_record(directory, record)?;
        } else {
            directory.sync_record()?;
        }
        let Head { charge_count, charge_id } = self.record.head;
        Ok(SitePrivacy {
            mode: self.config.get_mode(),
            charge_count,
            charge_id,
            max_epsilon: self.compute_max_epsilon(),
        })
    }

    /// Returns whether another study has replaced the head since `offer`, which explains the cluster's refusal.
    pub fn is_overtaken(&mut self, directory: &BudgetDirectory, offer: SitePrivacy) -> Result<bool> {
        self.refresh_record(directory)?;
        Ok(self.record.head.charge_count > offer.charge_count)
    }

    /// Returns false if `offer` does not cover the study's charges, so that the next head must be offered too.
    pub fn finish_witness(&mut self, directory: &BudgetDirectory, offer: SitePrivacy) -> Result<bool> {
        self.refresh_record(directory)?;
        let head = Head { charge_count: offer.charge_count, charge_id: offer.charge_id };
        directory.advance_stored_head(&self.record, head)?;
        self.witnessed_head = Some(head);
        self.log_charged_reports(directory).map(|()| self.is_witnessed())
    }

    /// Replaces the reservation by one for the record as it was just read or written, unless charges are held.
    pub fn renew_reservation(&mut self, directory: &BudgetDirectory) -> Result<()> {
        if self.has_held_charges() {
            return Ok(());
        }
        self.allowance = None;
        if self.study != DEFAULT_STUDY_NAME && !self.record.is_shared() {
            directory.check_no_earlier_release()?;
            let mut record = self.record.clone();
            record.studies.insert(self.study.clone(), StudyRecord::default());
            self.write_record(directory, record)?;
        }
        let (budget, others) = (self.compute_lifetime_budget(), directory.list_other_open_studies(&self.study)?);
        let (study_count, others) = (others.len() + 1, directory.read_reservations(&others)?);
        let campaign = self.record.studies.get(&self.study).and_then(|study| study.campaign.as_ref());
        let next_rules = campaign.map(|campaign| campaign.list_next_rules(self.compute_study_budget()));
        let reservation =
            Reservation::compute(&self.record, &others, study_count, budget, &next_rules.unwrap_or_default());
        directory.write_reservation(&self.study, &reservation)?;
        let record = BudgetRecord { joint_bound: Some(self.record.get_joint_bound(budget)), ..self.record.clone() };
        self.allowance = Some(Allowance { reservation, record, budget, held_charges: None, plans: VecDeque::new() });
        Ok(())
    }

    /// Returns `None` if the schedule has no such charge. Of the file it uses only the exclusions.
    pub fn plan_charge(
        &mut self,
        directory: &BudgetDirectory,
        key: &PatientKey,
        terms: ChargeTerms,
        root_id: Option<TimelineId>,
        identifiers: &[Vec<u8>],
    ) -> Result<Option<Charge>> {
        terms.validate()?;
        let (lifetime_budget, budget) = (self.compute_lifetime_budget(), self.compute_study_budget());
        let Allowance { reservation, record, plans, .. } = self.allowance.as_mut().ok_or_else(create_plan_error)?;
        let (study, durable_study) = (record.get_study(&self.study), self.record.get_study(&self.study));
        let Some((mut campaign, rule)) =
            advance_campaign(study.campaign.as_ref(), terms, root_id, budget, get_unix_millis())
        else {
            return Ok(None);
        };
        campaign.has_predecessor |= record.sum_study_bounds() > study.max_spent_cost;
        let patients = Vec::from_iter(identifiers.iter().map(|identifier| key.hash_identifier(identifier)));
        if BTreeSet::from_iter(&patients).len() < patients.len() {
            let message = "patients has two keys for one identifier, such as 7 and \"7\"; join their records";
            return Err(ClientError::InvalidInput(message.into()));
        }
        let excluded_patients = &directory.read_record()?.excluded_patients | &self.record.excluded_patients;
        let is_first_step = terms.kind == ChargeKind::Step && campaign.step_count == 1;
        let max_factor = if is_first_step { Cost::from(MAX_FIRST_STEP_FACTOR) } else { 1 };
        let compute_remainder = |spent_cost: Cost, study_cost: Cost| {
            lifetime_budget.saturating_sub(spent_cost).min(budget.saturating_sub(study_cost))
        };
        let min_remainder = compute_remainder(record.get_max_spent_cost(), study.max_spent_cost);
        let max_held_cost = study.max_spent_cost - durable_study.max_spent_cost;
        let min_amount = reservation.get_max_spender_amount().saturating_sub(max_held_cost);
        let rule = rule.limit_max_cost(terms.kind, reservation.get_new_patient_amount(), min_remainder.min(min_amount));
        let compute_cost = |remaining_budget: Cost, reserved_amount: Cost| {
            rule.compute_cost(remaining_budget).min(remaining_budget.min(reserved_amount) / max_factor)
        };
        let compute_patient_cost = |patient: &PatientHash| {
            let study_cost = study.get_spent_cost(*patient);
            let unused_amount =
                reservation.get_amount(*patient) - (study_cost - durable_study.get_spent_cost(*patient));
            let cost = compute_cost(compute_remainder(record.sum_spent_costs(*patient), study_cost), unused_amount);
            if excluded_patients.contains(patient) { 0 } else { cost }
        };
        let joint_bound = record.get_joint_bound(0);
        let study_remainder = budget.saturating_sub(study.max_spent_cost);
        let joint_remainder = joint_bound.budget.saturating_sub(joint_bound.spent_cost);
        self.plan_count += 1;
        let charge = Charge {
            costs: patients.iter().map(compute_patient_cost).collect(),
            campaign,
            budget,
            max_cost: rule.max_cost,
            min_cost: compute_cost(min_remainder, min_amount),
            plan_id: self.plan_count,
            summed_bound: BoundIncrease {
                previous_bound: record.sum_study_bounds(),
                increase: rule.compute_cost(study_remainder),
                max_increase: study_remainder,
            },
            joint_bound: BoundIncrease {
                previous_bound: joint_bound.spent_cost,
                increase: rule.compute_scalable_cost(joint_remainder),
                max_increase: joint_remainder,
            },
            kind: terms.kind,
            delta: self.config.get_delta(),
            factor: 1,
            used_share: 0.0,
        };
        plans.push_front(Plan { charge: charge.clone(), patients, key_hash: key.compute_hash() });
        plans.truncate(RETAINED_PLAN_COUNT);
        Ok(Some(charge))
    }

    /// Adds the charge to the held ones. It accesses no file.
    pub fn hold_charge(&mut self, commit: ChargeCommit) -> Result<()> {
        let allowance = self.allowance.as_mut().ok_or_else(create_plan_error)?;
        let plan = allowance.plans.iter().find(|plan| plan.charge.plan_id == commit.plan_id);
        let Plan { charge, patients, key_hash } = plan.ok_or_else(create_plan_error)?;
        let mut charge = charge.clone();
        charge.apply_commit(&commit)?;
        let study = allowance.record.studies.entry(self.study.clone()).or_default();
        if let Release::Reports(reports) = &commit.release {
            check_reports(if study.root_id == charge.campaign.root_id { &study.reports } else { &[] }, reports)?;
        }
        let (max_epsilon, increase) = (Some(charge.compute_max_epsilon()), charge.joint_bound.increase);
        if let Release::Statistics(added) = &commit.release {
            study.statistics.check_addition(added)?;
            let create_entry =
                |report: &MetricReport| ReportLogEntry::for_charged_report(report.clone(), max_epsilon).into();
            self.held_log_entries.extend(added.reports.iter().map(create_entry));
        }
        study.add_charge(patients, charge, commit.release);
        allowance.record.joint_bound.iter_mut().for_each(|bound| bound.spent_cost += increase);
        let joint_increase = increase + allowance.held_charges.map_or(0, |held| held.joint_increase);
        allowance.held_charges = Some(HeldCharges { key_hash: *key_hash, joint_increase });
        allowance.plans.clear();
        if let Some(mut entry) = commit.log_entry {
            entry.max_epsilon = max_epsilon;
            self.held_log_entries.push_back(LogEntry::Submission(entry));
        }
        Ok(())
    }

    /// Makes a charge durable outside a hold. After a failure nothing is held, and the result cannot be sent.
    pub fn commit_charge(&mut self, directory: &BudgetDirectory, commit: ChargeCommit) -> Result<()> {
        self.hold_charge(commit)?;
        self.release_charges(directory).inspect_err(|_| {
            self.held_log_entries.clear();
            if let Some(allowance) = self.allowance.as_mut().filter(|allowance| allowance.held_charges.is_some()) {
                let held_increase = allowance.held_charges.take().map_or(0, |held| held.joint_increase);
                allowance.record.joint_bound.iter_mut().for_each(|bound| bound.spent_cost -= held_increase);
                allowance.record.studies.insert(self.study.clone(), self.record.get_study(&self.study));
            }
        })
    }

    pub fn has_held_writes(&self) -> bool {
        self.has_held_charges() || !self.held_log_entries.is_empty()
    }

    /// Logs the held entries, makes the held charges durable, and ends the hold.
    pub fn release_charges(&mut self, directory: &BudgetDirectory) -> Result<()> {
        while let Some(entry) = self.held_log_entries.front() {
            self.write_log_entry(directory, entry.clone())?;
            self.held_log_entries.pop_front();
        }
        if !self.has_held_charges() {
            self.is_holding = false;
            return Ok(());
        }
        self.refresh_record(directory)?;
        let record = self.merge_held_charges(directory)?;
        let (study, covering_count) = (record.get_study(&self.study), record.get_covering_count());
        let result = self.write_record(directory, record);
        if self.record.get_study(&self.study) == study {
            (self.required_count, self.has_logged_reports) = (covering_count, false);
            (self.allowance, self.is_holding) = (None, false);
        }
        result?;
        // The charges are durable, and their results can be sent without a reservation.
        if let Err(error) = self.renew_reservation(directory) {
            tracing::warn!(%error, "cannot reserve the patients' budgets, so nothing more is charged in this round");
        }
        self.log_charged_reports(directory)
    }

    fn merge_held_charges(&self, directory: &BudgetDirectory) -> Result<BudgetRecord> {
        let allowance = self.allowance.as_ref().ok_or_else(create_plan_error)?;
        let HeldCharges { key_hash, joint_increase } = allowance.held_charges.ok_or_else(create_plan_error)?;
        if self.record.key_hash.is_some_and(|hash| hash != key_hash) {
            return Err(directory.create_rollback_error("another study has charged it with another privacy.key_file"));
        }
        let JointBound { budget, spent_cost } = self.record.get_joint_bound(allowance.budget);
        let mut record = BudgetRecord {
            key_hash: Some(key_hash),
            has_uncounted_charges: true,
            joint_bound: Some(JointBound { budget, spent_cost: budget.min(spent_cost + joint_increase) }),
            ..self.record.clone()
        };
        record.studies.insert(self.study.clone(), allowance.record.get_study(&self.study));
        // The reservations rule this out, unless their files were removed under the running processes.
        if record.studies[&self.study].spent_costs.keys().any(|patient| record.sum_spent_costs(*patient) > budget) {
            return Err(directory.create_rollback_error("another study has spent what this one had reserved"));
        }
        record.advance_head(self.witnessed_head);
        Ok(record)
    }

    /// Holds the entry of a round without a result, whose time may depend on the passes. Returns any other.
    pub fn hold_log_entry(&mut self, mut entry: LogEntry) -> Option<LogEntry> {
        match &mut entry {
            LogEntry::Submission(submission) => {
                submission.max_epsilon = None;
                if self.is_holding && submission.tokens.0.is_empty() {
                    self.held_log_entries.push_back(entry);
                    return None;
                }
            }
            LogEntry::Report(report) => report.max_epsilon = report.max_epsilon.map(|_| self.compute_max_epsilon()),
        }
        Some(entry)
    }

    pub fn write_log_entry(&self, directory: &BudgetDirectory, mut entry: LogEntry) -> Result<()> {
        entry.set_origin(&self.study, self.config.get_mode());
        directory.access_log(|file_system, path| append_entry(file_system, path, &entry))
    }

    /// Appends the charged reports that the log lacks. They have no receipt, so they are logged after their charge.
    fn log_charged_reports(&mut self, directory: &BudgetDirectory) -> Result<()> {
        let reports = self.record.studies.get(&self.study).filter(|_| !self.has_logged_reports).map(|it| &it.reports);
        for report in reports.into_iter().flatten() {
            if !directory.access_log(|file_system, path| has_sent_report(file_system, path, &self.study, report))? {
                let entry = ReportLogEntry::for_charged_report(report.clone(), Some(self.compute_max_epsilon()));
                self.write_log_entry(directory, LogEntry::Report(entry))?;
            }
        }
        self.has_logged_reports = true;
        Ok(())
    }
}

fn check_reports(earlier_reports: &[MetricReport], reports: &[MetricReport]) -> Result<()> {
    reports.iter().try_for_each(MetricReport::validate)?;
    let earlier_reports =
        earlier_reports.iter().filter(|earlier| reports.iter().any(|it| it.version == earlier.version));
    let names = earlier_reports.chain(reports).flat_map(|report| report.metrics.keys());
    Ok(check_metric_count(BTreeSet::from_iter(names).len())?)
}
