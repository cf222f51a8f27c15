//! The durable record of what each patient has spent. Methods block.
//!
//! Invariants:
//! - No patient's spending decreases, or exceeds the kit's budget.
//! - One atomic write charges the patients and names the result that the charge pays for. A result is sent only if the
//!   record names it, and only once the cluster has witnessed the record.
//! - A charge extends only a record that the cluster has witnessed, and raises its count by at most one. A lost or
//!   rolled-back record therefore never overtakes the cluster's count.
//! - A copy of the witnessed count is beside the key, because a restore lowers the cluster's.
//! - Held charges are in memory only, so their results cannot be sent. A process that ends before their release leaves
//!   no trace of them, and so none of how far its passes had got. journal/private-round.md has the alternatives.
//! - Patients are known by keyed hashes, and the key is outside the state directory.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use moefed_platform::FileSystem;
use moefed_platform::process::get_unix_millis;
use moefed_protocol::config::SiteConfig;
use moefed_protocol::evaluation::MetricReport;
use moefed_protocol::privacy::{PrivacyConfig, SitePrivacy};
use moefed_protocol::{Hash, SubmissionId};
use moefed_record::{decode_record, encode_record};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::accountant::{Cost, compute_budget, compute_epsilon};
use super::campaign::{Campaign, ChargeKind, ChargeTerms, advance_campaign};
use super::log::PrivacyLogEntry;
use super::noisy_sum::{NoisySumBuilder, compute_max_norm};
use crate::site::state_directory::ignore_missing;
use crate::{ClientError, Result};

const BUDGETS_FILE: &str = "patient-budgets";
const BUDGETS_FORMAT: u32 = 1;
const CHARGE_COUNT_FORMAT: u32 = 1;
/// More than can be spooled at once: a site has one undecided step, and its acknowledged ones are soon published.
const NAMED_SUBMISSION_COUNT: usize = 16;

#[derive(Clone, Default, Serialize, Deserialize)]
struct BudgetRecord {
    key_hash: Option<Hash>,
    charge_count: u64,
    charge_id: Option<Hash>,
    spent_costs: BTreeMap<u128, Cost>,
    /// What a patient who was in every charge would have spent. It does not depend on the patients.
    max_spent_cost: Cost,
    campaign: Option<Campaign>,
    submissions: Vec<SubmissionId>,
    /// Those of the latest evaluated version.
    reports: Vec<MetricReport>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum WitnessState {
    /// The cluster may have this record's charge, an earlier one or a later one.
    Unknown,
    Witnessed,
    /// The record extends a witnessed one, and has not been offered to the cluster.
    Extended,
}

pub(crate) struct PatientBudgets {
    file_system: Arc<dyn FileSystem>,
    pub path: PathBuf,
    charge_count_path: Option<PathBuf>,
    config: PrivacyConfig,
    record: BudgetRecord,
    witness_state: WitnessState,
    pub is_holding: bool,
    /// `record` with the held charges, if there are any.
    held_record: Option<BudgetRecord>,
    pub held_log_entries: Vec<PrivacyLogEntry>,
}

/// What a charge pays for.
pub(crate) enum Release {
    Submission(SubmissionId),
    /// All have the same version.
    Reports(Vec<MetricReport>),
    /// Only the decision not to take part.
    Absence,
}

/// A step or an evaluation that is planned. Nothing is spent until it is committed.
pub struct Charge {
    /// In the order of the identifiers.
    pub costs: Vec<Cost>,
    /// As it will be after the commit.
    pub campaign: Campaign,
    /// Each patient's lifetime budget.
    pub budget: Cost,
    /// The cost of a patient who had spent nothing before the campaign.
    pub max_cost: Cost,
    /// The cost of a patient who was in every earlier charge. It does not depend on the patients.
    pub min_cost: Cost,
    patients: Vec<u128>,
    previous_id: Option<Hash>,
    previous_max_spent_cost: Cost,
    kind: ChargeKind,
    delta: f64,
    used_share: f64,
}

/// Rounds up to four decimals.
fn convert_to_epsilon(cost: Cost, delta: f64) -> f64 {
    (compute_epsilon(cost, delta) * 1e4).ceil() / 1e4
}

impl Charge {
    fn get_max_spent_cost(&self) -> Cost {
        self.previous_max_spent_cost + self.min_cost
    }

    /// Returns the most that any patient can have spent after this charge.
    pub fn compute_max_epsilon(&self) -> f64 {
        convert_to_epsilon(self.get_max_spent_cost(), self.delta)
    }

    /// Multiplies every cost of a campaign's first step by `factor`, which must follow from noisy results alone. The
    /// sums that already have their noise then count as `1 / factor` of their shares.
    ///
    /// A first step costs at most 5/42 of a patient's remaining budget, so no multiplied cost exceeds that budget.
    pub fn multiply_costs(&mut self, factor: u32) {
        assert_eq!(self.kind, ChargeKind::Step);
        self.campaign.set_first_step_factor(factor);
        self.used_share /= f64::from(factor);
        let factor = Cost::from(factor);
        self.costs.iter_mut().chain([&mut self.max_cost]).for_each(|cost| *cost *= factor);
        // The costs were rounded down before the multiplication. `factor - 1` keeps this an upper bound on all spending.
        let remaining_budget = self.budget.saturating_sub(self.previous_max_spent_cost);
        self.min_cost = (self.min_cost * factor + factor - 1).min(remaining_budget);
    }

    /// Spends `cost_share` of each patient's cost on a sum. In its result, a patient who had a whole budget has a norm of 1.
    pub fn start_sum(&mut self, length: usize, cost_share: f64) -> NoisySumBuilder {
        self.used_share += cost_share;
        // The tolerance of the norms covers that of this sum.
        assert!(cost_share > 0.0 && self.used_share <= 1.0 + 1e-9, "the sums use {} of the charge", self.used_share);
        NoisySumBuilder::start(length, compute_max_norm(cost_share, self.max_cost))
    }
}

/// Returns the most epsilon that any patient can have spent. It works while another process has the site open.
pub fn read_max_epsilon(config: &SiteConfig, file_system: Arc<dyn FileSystem>) -> Result<f64> {
    Ok(PatientBudgets::open(config, file_system)?.compute_max_epsilon())
}

fn read_optional_file(file_system: &dyn FileSystem, path: &Path) -> Result<Option<Vec<u8>>> {
    ignore_missing(file_system.read_file(path)).map_err(ClientError::wrap_io(path))
}

fn read_optional_record<T: DeserializeOwned>(
    file_system: &dyn FileSystem,
    path: &Path,
    format: u32,
) -> Result<Option<T>> {
    let record = read_optional_file(file_system, path)?.map(|encoded| decode_record(format, &encoded));
    record.transpose().map_err(io::Error::other).map_err(ClientError::wrap_io(path))
}

impl PatientBudgets {
    pub fn open(config: &SiteConfig, file_system: Arc<dyn FileSystem>) -> Result<Self> {
        let path = config.state_directory.join(BUDGETS_FILE);
        let record = read_optional_record(&*file_system, &path, BUDGETS_FORMAT)?;
        // Several accounts may share one key.
        let account_hash = Hash::compute(format!("{}\n{}", config.cluster_id, config.site).as_bytes()).to_string();
        let file_name = format!("{}.{}.charges", config.site, &account_hash[..16]);
        let charge_count_path = config.privacy.key_file.as_ref().map(|key_path| key_path.with_file_name(file_name));
        let (config, record) = (config.privacy.clone(), record.unwrap_or_default());
        Ok(Self {
            file_system,
            path,
            charge_count_path,
            config,
            record,
            witness_state: WitnessState::Unknown,
            is_holding: false,
            held_record: None,
            held_log_entries: Vec::new(),
        })
    }

    /// Applies the epsilon and the delta of `config` to later charges, where they are lower than the current ones.
    pub fn lower_budget(&mut self, config: &PrivacyConfig) {
        self.config.epsilon = Some(self.config.get_epsilon().min(config.get_epsilon()));
        self.config.delta = Some(self.config.get_delta().min(config.get_delta()));
    }

    /// Creates the key if neither it nor a charge exists.
    fn load_key(&self) -> Result<Hash> {
        let missing_option = || ClientError::InvalidInput("the site's configuration has no privacy.key_file".into());
        let path = self.config.key_file.as_deref().ok_or_else(missing_option)?;
        let create_error =
            |cause: String| ClientError::InvalidInput(format!("privacy.key_file {} {cause}", path.display()));
        let contents = read_optional_file(&*self.file_system, path)?;
        if contents.is_none() && self.record.key_hash.is_none() {
            let key = Hash(StdRng::from_os_rng().random());
            return self.file_system.write_file_atomically(path, format!("{key}\n").as_bytes()).map(|()| key).map_err(
                |error| {
                    create_error(format!(
                        "cannot be created ({error}); set it to a durable path outside state_directory"
                    ))
                },
            );
        }
        let key = contents.and_then(|bytes| {
            String::from_utf8_lossy(&bytes).trim_start_matches('\u{feff}').trim().parse::<Hash>().ok()
        });
        key.filter(|key| self.record.key_hash.is_none_or(|hash| hash == Hash::compute(&key.0))).ok_or_else(|| {
            create_error(format!(
                "is missing, or is not the key of {}; restore it. Nothing was sent",
                self.path.display()
            ))
        })
    }

    /// Returns `None` if the schedule has no such charge.
    pub fn plan_charge(&self, terms: ChargeTerms, identifiers: &[Vec<u8>]) -> Result<Option<Charge>> {
        if !(0.001..=1.0).contains(&terms.budget_share) {
            return Err(ClientError::InvalidInput(format!(
                "budget_share is {}, expected 0.001 to 1",
                terms.budget_share
            )));
        }
        let (record, budget) =
            (self.get_latest_record(), compute_budget(self.config.get_epsilon(), self.config.get_delta()));
        let Some((campaign, rule)) = advance_campaign(record.campaign.as_ref(), terms, budget, get_unix_millis())
        else {
            return Ok(None);
        };
        let key = self.load_key()?;
        let hashes = identifiers.iter().map(|identifier| blake3::keyed_hash(&key.0, identifier));
        let patients =
            Vec::from_iter(hashes.map(|it| u128::from_le_bytes(*it.as_bytes().first_chunk().expect("32 bytes"))));
        if BTreeSet::from_iter(&patients).len() < patients.len() {
            let message = "patients has two keys for one identifier, such as 7 and \"7\"; join their records";
            return Err(ClientError::InvalidInput(message.into()));
        }
        let compute_cost = |spent_cost: Cost| rule.compute_cost(budget.saturating_sub(spent_cost));
        Ok(Some(Charge {
            costs: patients.iter().map(|it| compute_cost(record.spent_costs.get(it).copied().unwrap_or(0))).collect(),
            campaign,
            budget,
            max_cost: rule.max_cost,
            min_cost: compute_cost(record.max_spent_cost),
            patients,
            previous_id: record.charge_id,
            previous_max_spent_cost: record.max_spent_cost,
            kind: terms.kind,
            delta: self.config.get_delta(),
            used_share: 0.0,
        }))
    }

    fn get_latest_record(&self) -> &BudgetRecord {
        self.held_record.as_ref().unwrap_or(&self.record)
    }

    fn check_is_extensible(&self, previous_id: Option<Hash>) -> Result<()> {
        if self.witness_state == WitnessState::Unknown || previous_id != self.get_latest_record().charge_id {
            let message = "the patients' budgets are not witnessed, or were charged since this charge was planned";
            return Err(ClientError::InvalidInput(message.into()));
        }
        Ok(())
    }

    pub fn commit_charge(&mut self, charge: Charge, release: Release) -> Result<()> {
        self.check_is_extensible(charge.previous_id)?;
        let mut record = BudgetRecord {
            key_hash: Some(Hash::compute(&self.load_key()?.0)),
            charge_id: Some(Hash(StdRng::from_os_rng().random())),
            max_spent_cost: charge.get_max_spent_cost(),
            campaign: Some(charge.campaign),
            ..self.get_latest_record().clone()
        };
        for (patient, cost) in charge.patients.into_iter().zip(charge.costs) {
            *record.spent_costs.entry(patient).or_default() += cost;
        }
        match release {
            Release::Submission(id) => {
                record.submissions.insert(0, id);
                record.submissions.truncate(NAMED_SUBMISSION_COUNT);
            }
            Release::Reports(reports) => {
                record.reports.retain(|other| reports.iter().all(|report| other.version == report.version));
                record.reports.extend(reports);
            }
            Release::Absence => {}
        }
        if self.is_holding {
            self.held_record = Some(record);
            return Ok(());
        }
        self.write_record(record)
    }

    /// Makes the held charges durable, and ends the hold.
    pub fn release_charges(&mut self) -> Result<()> {
        if let Some(record) = self.held_record.clone() {
            self.check_is_extensible(record.charge_id)?;
            self.write_record(record)?;
        }
        (self.is_holding, self.held_record) = (false, None);
        Ok(())
    }

    fn write_record(&mut self, mut record: BudgetRecord) -> Result<()> {
        record.charge_count = self.record.charge_count + u64::from(self.witness_state == WitnessState::Witnessed);
        let encoded = encode_record(BUDGETS_FORMAT, &record);
        self.file_system.write_file_atomically(&self.path, &encoded).map_err(ClientError::wrap_io(&self.path))?;
        (self.record, self.witness_state) = (record, WitnessState::Extended);
        Ok(())
    }

    pub fn is_charged(&self, id: SubmissionId) -> bool {
        self.record.submissions.contains(&id)
    }

    pub fn is_held(&self, id: SubmissionId) -> bool {
        self.get_latest_record().submissions.contains(&id) && !self.is_charged(id)
    }

    pub fn list_charged_reports(&self) -> &[MetricReport] {
        &self.record.reports
    }

    /// Includes the held reports.
    pub fn list_latest_reports(&self) -> &[MetricReport] {
        &self.get_latest_record().reports
    }

    /// Returns the most epsilon that any patient can have spent.
    pub fn compute_max_epsilon(&self) -> f64 {
        convert_to_epsilon(self.record.max_spent_cost, self.config.get_delta())
    }

    pub fn is_witnessed(&self) -> bool {
        self.witness_state == WitnessState::Witnessed
    }

    /// Returns what to offer to the cluster. A killed process may have renamed the file without syncing its directory,
    /// and a witnessed charge must survive a power loss.
    pub fn begin_witness(&mut self) -> Result<SitePrivacy> {
        if self.witness_state == WitnessState::Unknown {
            self.sync_directory()?;
        } else if self.witness_state == WitnessState::Extended {
            self.witness_state = WitnessState::Unknown;
        }
        let BudgetRecord { charge_count, charge_id, .. } = self.record;
        Ok(SitePrivacy {
            mode: self.config.get_mode(),
            charge_count,
            charge_id,
            max_epsilon: self.compute_max_epsilon(),
        })
    }

    fn sync_directory(&self) -> Result<()> {
        let directory = moefed_platform::file_system::get_parent_directory(&self.path);
        self.file_system.sync_directory(directory).map_err(ClientError::wrap_io(directory))
    }

    pub fn finish_witness(&mut self, witnessed: SitePrivacy) -> Result<()> {
        if witnessed.charge_id == self.record.charge_id && !self.is_witnessed() {
            self.advance_charge_count()?;
            self.witness_state = WitnessState::Witnessed;
        }
        Ok(())
    }

    fn read_charge_count(&self) -> Result<u64> {
        let Some(path) = &self.charge_count_path else { return Ok(0) };
        Ok(read_optional_record(&*self.file_system, path, CHARGE_COUNT_FORMAT)?.unwrap_or(0))
    }

    /// Refuses a record with fewer charges than the count beside the key. The key's directory may be read-only.
    fn advance_charge_count(&self) -> Result<()> {
        let Some(path) = &self.charge_count_path else { return Ok(()) };
        let stored_count = self.read_charge_count()?;
        let charge_count = self.record.charge_count;
        if charge_count < stored_count {
            let cause = format!("it has {charge_count} charges, but {} counts {stored_count}", path.display());
            return Err(self.create_rollback_error(cause));
        }
        if charge_count > stored_count
            && let Err(error) =
                self.file_system.write_file_atomically(path, &encode_record(CHARGE_COUNT_FORMAT, &charge_count))
        {
            tracing::warn!(
                "cannot write {} ({error}), so a rollback of both the site and the cluster would not be detected",
                path.display()
            );
        }
        Ok(())
    }

    pub fn create_rollback_error(&self, cause: impl Display) -> ClientError {
        ClientError::Storage {
            path: self.path.clone(),
            cause: io::Error::other(format!(
                "the record of the patients' budgets was lost, rolled back or copied ({cause}). Nothing is sent until \
                 its latest version is restored; see docs/privacy.md"
            )),
        }
    }
}
