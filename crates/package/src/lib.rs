//! Study packages: the code that sites run, under one hash, and a hospital's approvals of it.
//!
//! A [`Package`] is a validated set of files in memory. Its hash, its review and its extraction all use that set, so a
//! hospital runs exactly the files that it was shown. Nothing here uses the network, and every call blocks.

mod approvals;
mod archive;
mod error;
mod failure_logs;
mod package;
mod requirements;
mod review;
mod selection;
mod signature;
mod spec;

pub use approvals::{ALL_STUDIES, Approval, ApprovalAction, ApprovalEvent, Approvals};
pub use error::{PackageError, Result};
pub use failure_logs::{FailureLog, FailureLogs};
pub use package::{MAX_FILE_COUNT, Package};
pub use requirements::Requirement;
pub use review::{ChangeKind, FileChange, compare_packages, escape_text};
pub use signature::{SigningKey, verify_signature};
pub use spec::{ModelSource, SPEC_FILE, StudySpec};
