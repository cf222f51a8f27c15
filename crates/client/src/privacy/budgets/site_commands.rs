//! What the hospital does with the budgets. It works while other processes have studies open, and sends no request.

use std::collections::BTreeMap;
use std::sync::Arc;

use moefed_platform::FileSystem;
use moefed_protocol::config::SiteConfig;
use serde::Serialize;

use super::directory::BudgetDirectory;
use crate::Result;
use crate::privacy::accountant::convert_to_epsilon;

/// The epsilons do not depend on the patients.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct BudgetSummary {
    /// The most that any patient can have spent in all studies together.
    pub max_epsilon: f64,
    /// The same within each study.
    pub study_epsilons: BTreeMap<String, f64>,
    pub excluded_patient_count: usize,
}

/// It blocks.
pub fn read_budget_summary(config: &SiteConfig, file_system: Arc<dyn FileSystem>) -> Result<BudgetSummary> {
    let (record, delta) = (BudgetDirectory::new(config, file_system).read_record()?, config.privacy.get_delta());
    let max_spent_cost = record.get_max_spent_cost();
    let study_costs = record.studies.iter().map(|(name, study)| (name, study.max_spent_cost.min(max_spent_cost)));
    Ok(BudgetSummary {
        max_epsilon: convert_to_epsilon(max_spent_cost, delta),
        study_epsilons: study_costs.map(|(name, cost)| (name.clone(), convert_to_epsilon(cost, delta))).collect(),
        excluded_patient_count: record.excluded_patients.len(),
    })
}

/// Returns the most epsilon that any patient can have spent. It blocks.
pub fn read_max_epsilon(config: &SiteConfig, file_system: Arc<dyn FileSystem>) -> Result<f64> {
    Ok(read_budget_summary(config, file_system)?.max_epsilon)
}

/// Durably gives the patients a cost of zero in every charge that any study plans from now on. The head does not change,
/// so the cluster sees nothing. Returns, for each identifier, whether an earlier charge has listed it.
pub async fn exclude_patients(
    config: &SiteConfig,
    file_system: Arc<dyn FileSystem>,
    identifiers: Vec<Vec<u8>>,
) -> Result<Vec<bool>> {
    let (directory, config) = (BudgetDirectory::new(config, file_system), config.clone());
    let exclude = move |directory: &BudgetDirectory| {
        directory.root.claim_identity(&config)?;
        let mut record = directory.read_record()?;
        if !record.is_shared() {
            directory.check_no_earlier_release()?;
        }
        let key = directory.load_key(record.key_hash)?;
        let patients = Vec::from_iter(identifiers.iter().map(|identifier| key.hash_identifier(identifier)));
        record.key_hash = Some(key.compute_hash());
        record.excluded_patients.extend(&patients);
        directory.write_record(&record)?;
        let is_listed = |patient| record.studies.values().any(|study| study.spent_costs.contains_key(patient));
        Ok(patients.iter().map(is_listed).collect())
    };
    directory.run_locked(exclude).await
}
