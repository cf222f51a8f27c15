//! The part of each patient's budget that one study may spend before it next reads the record.
//!
//! A reservation is no charge: it ends with its process. It is made before any pass, for all patients at once, and a
//! patient's amount depends only on the schedule and on that patient's own spending. So the release of held charges
//! needs no decision, which would depend on the patients.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::record::{BudgetRecord, PatientHash};
use crate::privacy::accountant::Cost;
use crate::privacy::campaign::CostRule;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Reservation {
    amounts: BTreeMap<PatientHash, Cost>,
    /// For a patient whom neither the record nor another reservation listed.
    new_patient_amount: Cost,
    /// For a patient who has spent the record's public bound, and had done so at the other reservations.
    max_spender_amount: Cost,
}

impl Reservation {
    /// Takes an equal share for each of the `study_count` open studies and one more, and at most half of what is free, so
    /// that a stalled study leaves the others enough. Where `next_rules` cost more, as at the end of a campaign that spends
    /// all, it takes that.
    pub fn compute(
        record: &BudgetRecord,
        others: &[Self],
        study_count: usize,
        budget: Cost,
        next_rules: &[CostRule],
    ) -> Self {
        let compute_amount = |spent_cost: Cost, reserved_amount: Cost| {
            let remaining_budget = budget.saturating_sub(spent_cost);
            let free_amount = remaining_budget.saturating_sub(reserved_amount);
            let next_cost = next_rules.iter().map(|rule| rule.compute_cost(remaining_budget)).sum();
            let equal_share = remaining_budget / (study_count as Cost + 1);
            equal_share.min(free_amount / 2).max(next_cost).min(free_amount)
        };
        let tables = record.studies.values().map(|study| &study.spent_costs).chain(others.iter().map(|it| &it.amounts));
        let patients = BTreeSet::from_iter(tables.flat_map(BTreeMap::keys).copied());
        let amounts = patients.into_iter().map(|patient| {
            let reserved_amount = others.iter().map(|other| other.get_amount(patient)).sum();
            (patient, compute_amount(record.sum_spent_costs(patient), reserved_amount))
        });
        let new_patient_amount = compute_amount(0, others.iter().map(|other| other.new_patient_amount).sum());
        let max_spender_amount =
            compute_amount(record.get_max_spent_cost(), others.iter().map(|other| other.max_spender_amount).sum());
        Self { amounts: amounts.collect(), new_patient_amount, max_spender_amount }
    }

    pub fn get_amount(&self, patient: PatientHash) -> Cost {
        self.amounts.get(&patient).copied().unwrap_or(self.new_patient_amount)
    }

    pub fn get_new_patient_amount(&self) -> Cost {
        self.new_patient_amount
    }

    pub fn get_max_spender_amount(&self) -> Cost {
        self.max_spender_amount.min(self.new_patient_amount)
    }
}
