//! The clients of a moefed cluster: [`Site`] for a training site, and [`Admin`] for operators and auditors.
//!
//! Both reach the disk, the network and the clock through `moefed_platform` alone, so they also run in the
//! deterministic simulation. Every request is idempotent, and is retried on other nodes until it has made no progress
//! for [`ClientOptions::timeout`].

mod admin;
pub mod broker;
pub mod budget;
mod connection;
mod enrolment;
mod error;
mod evaluations;
mod options;
mod package_client;
mod privacy;
mod receipts;
mod site;
mod stripe_io;
mod transfer;
mod weights;

pub use admin::{
    Admin, AuditReport, BackupDamage, BackupDirectory, BackupOutcome, ClusterSpec, ExpertShares, KnownAccounts,
    Predecessor, SiteShare, StudySpec, list_assigned_tokens,
};
pub use connection::{create_transport, decode_body};
pub use enrolment::register_token;
pub use error::{ClientError, Result};
pub use options::{ClientOptions, Event, Observer, STUDY_VARIABLE};
pub use package_client::PackageClient;
pub use privacy::{
    BudgetReply, BudgetRequest, BudgetService, BudgetState, BudgetSummary, Charge, ChargeCommit, ChargeKind,
    ChargeTerms, ChargedStatistics, ExpertSummary, Floors, LocalBudget, LogEntry, NoisySumBuilder, PrivacyLog,
    PrivacyLogEntry, PrivacyLogSummary, PrivacySettings, RecordCount, RecordCounts, Release, ReportLogEntry, Withheld,
    check_exact_release, compute_max_norm, exclude_patients, read_budget_summary, read_max_epsilon, read_privacy_log,
};
pub use receipts::ListedReceipt;
pub use site::{
    AddressCheck, CheckReport, CheckStage, LinkCheck, PreparedSubmission, RETAINED_BASE_COUNT, ScreenedInput, Site,
    StatisticDefinitions, SubmissionInput, SyncOutcome, check_site, fetch_receipts, load_site_config, read_receipts,
};
pub use stripe_io::{StripeSink, StripeSource};
pub use weights::list_model_stripes;
