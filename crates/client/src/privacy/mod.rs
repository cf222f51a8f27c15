//! What may leave a site. See docs/privacy.md.
//!
//! [`mode`] refuses exact results in `differential` mode, [`floors`] withholds tensors of few records in `consortium`
//! mode, and [`log`] records what left. Only [`budgets`] sends a request, to have its charges witnessed.
//!
//! In a private step, [`campaign`] and [`budgets`] give each patient a cost, and [`noisy_sum`] the bound on a vector
//! of that cost. It adds [`noise`] once. [`accountant`] converts costs to epsilon.

mod accountant;
mod budgets;
mod campaign;
mod floors;
pub(crate) mod log;
mod mode;
mod noise;
mod noisy_sum;
pub(crate) mod router_rows;
mod statistics;

pub use self::budgets::{
    BudgetReply, BudgetRequest, BudgetService, BudgetState, BudgetSummary, Charge, ChargeCommit, LocalBudget, Release,
    exclude_patients, read_budget_summary, read_max_epsilon,
};
pub use self::campaign::{CAMPAIGN_STEP_COUNT, ChargeKind, ChargeTerms};
pub use self::floors::{Floors, RecordCount, RecordCounts, Withheld};
pub(crate) use self::floors::{apply_floors, read_protected_routers};
pub use self::log::{
    ExpertSummary, LogEntry, PrivacyLog, PrivacyLogEntry, PrivacyLogSummary, ReportLogEntry, read_privacy_log,
};
pub use self::mode::{PrivacySettings, check_exact_release};
pub use self::noisy_sum::{NoisySumBuilder, compute_max_norm};
pub use self::statistics::ChargedStatistics;
pub(crate) use self::statistics::sum_values;
