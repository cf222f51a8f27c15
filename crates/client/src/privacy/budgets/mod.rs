//! One budget for each patient of a site, shared by its concurrent studies. journal/one-budget.md has the argument.
//!
//! A site reaches its budgets only through [`service`]. [`local`] implements that for one study on the state directory:
//! it runs the transitions of [`account`] under the lock of [`directory`], and has the cluster witness the [`record`].
//! A [`charge`] is planned within the study's [`reservation`]. [`site_commands`] needs no open study.
//!
//! Invariants:
//! - No patient's spending decreases. With all studies' reservations, it never exceeds the kit's budget.
//! - One atomic write charges the patients and names the result that the charge pays for. A result is sent only if the
//!   record names it, and only once the cluster has witnessed a later head of the record.
//! - Only a head that the cluster has witnessed is replaced, by one whose count is higher by one. A lost, copied or
//!   rolled-back record therefore never overtakes the cluster's count.
//! - A copy of the witnessed head is beside the key, because a restore lowers the cluster's.
//! - Held charges are in memory only. Between a reservation and its release a study writes nothing that another reads,
//!   and reads no other study's spending, so no study depends on how far another's passes have got.
//! - The lock is never held during a request or a pass.
//! - Patients are known by keyed hashes, and the key is outside the state directory.

mod account;
mod charge;
mod directory;
mod local;
mod record;
mod reservation;
mod service;
mod site_commands;

pub use self::charge::{Charge, ChargeCommit, Release};
pub use self::local::LocalBudget;
pub use self::service::{BudgetReply, BudgetRequest, BudgetService, BudgetState};
pub use self::site_commands::{BudgetSummary, exclude_patients, read_budget_summary, read_max_epsilon};
