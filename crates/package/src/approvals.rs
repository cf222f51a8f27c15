//! A hospital's approvals, as a log of events in its state directory, and its copies of packages.
//!
//! Only two things approve a package: a command on the hospital's machine, and the signature of a key in its kit. The
//! hospital's latest command overrides every signature. A damaged log approves nothing, because it may have held a
//! withdrawal.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use moefed_platform::FileSystem;
use moefed_platform::process::get_unix_millis;
use moefed_protocol::Hash;
use moefed_protocol::config::SiteConfig;
use moefed_protocol::package::{PackageSignature, Reviewer, is_valid_epsilon};
use moefed_record::{decode_record, encode_record};
use serde::{Deserialize, Serialize};

use crate::error::{ensure_valid, read_optional_file};
use crate::{Package, PackageError, Result, verify_signature};

/// In a withdrawal.
pub const ALL_STUDIES: &str = "*";
const LOG_FORMAT: u32 = 1;
const LOG_FILE: &str = "log";
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const LOCK_ATTEMPT_COUNT: usize = 1500;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Approval {
    pub study: String,
    pub package_hash: Hash,
    /// The most that the study may spend of a patient's budget. It never exceeds the package's request.
    pub max_epsilon: f64,
    /// The name in the kit, if a signature gave the approval.
    pub reviewer: Option<String>,
    pub time_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ApprovalAction {
    Approved {
        max_epsilon: f64,
    },
    /// The site accepted a signature. It counts only while the cluster offers it and the kit lists the reviewer.
    Signed {
        max_epsilon: f64,
        reviewer: String,
    },
    Withdrawn,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ApprovalEvent {
    pub time_ms: u64,
    pub cluster_id: String,
    pub study: String,
    pub package_hash: Hash,
    pub action: ApprovalAction,
}

impl ApprovalEvent {
    fn covers_study(&self, study: &str) -> bool {
        let name = study.split_once('@').map_or(study, |(name, _)| name);
        self.study == study || (self.action == ApprovalAction::Withdrawn && [name, ALL_STUDIES].contains(&&*self.study))
    }

    fn to_approval(&self) -> Option<Approval> {
        let (max_epsilon, reviewer) = match &self.action {
            ApprovalAction::Approved { max_epsilon } => (*max_epsilon, None),
            ApprovalAction::Signed { max_epsilon, reviewer } => (*max_epsilon, Some(reviewer.clone())),
            ApprovalAction::Withdrawn => return None,
        };
        let Self { package_hash, time_ms, .. } = *self;
        Some(Approval { study: self.study.clone(), package_hash, max_epsilon, reviewer, time_ms })
    }
}

/// It needs no lock of the state directory, so commands can use it while the agent runs.
#[derive(Clone)]
pub struct Approvals {
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
    /// Holds the copies for the configuration's study. The log covers all studies.
    package_directory: PathBuf,
    cluster_id: String,
    reviewers: Vec<Reviewer>,
}

impl Approvals {
    pub fn new(config: &SiteConfig, file_system: Arc<dyn FileSystem>) -> Self {
        let (cluster_id, reviewers) = (config.cluster_id.clone(), config.reviewers.clone());
        let package_directory = config.get_study_directory().join("package-archives");
        Self {
            file_system,
            directory: config.state_directory.join("approvals"),
            package_directory,
            cluster_id,
            reviewers,
        }
    }

    /// `max_epsilon` is limited to the package's request, which is also its default.
    pub fn approve(&self, study: &str, package: &Package, max_epsilon: Option<f64>) -> Result<Approval> {
        let requested_epsilon = package.get_spec().epsilon;
        let max_epsilon = max_epsilon.unwrap_or(requested_epsilon);
        ensure_valid!(is_valid_epsilon(max_epsilon), "max_epsilon is {max_epsilon}, expected a positive number");
        self.store_package(package)?;
        let action = ApprovalAction::Approved { max_epsilon: max_epsilon.min(requested_epsilon) };
        Ok(self.append_event(study, package.get_hash(), action)?.to_approval().expect("the action is an approval"))
    }

    /// Also blocks every signature of the package, until the hospital approves it again. `study` may also be a name
    /// without an id, or [`ALL_STUDIES`].
    pub fn withdraw(&self, study: &str, package_hash: Hash) -> Result<()> {
        self.append_event(study, package_hash, ApprovalAction::Withdrawn).map(drop)
    }

    /// Of several valid signatures, the lowest `max_epsilon` applies. Its first use is recorded.
    pub fn find_approval(
        &self,
        study: &str,
        package: &Package,
        signatures: &[PackageSignature],
    ) -> Result<Option<Approval>> {
        let hash = package.get_hash();
        let last_event = self.find_last_event(&self.list_events()?, study, hash).cloned();
        if let Some(event) = last_event.as_ref().filter(|event| !matches!(event.action, ApprovalAction::Signed { .. }))
        {
            return Ok(event.to_approval());
        }
        let trusted_signatures = signatures.iter().filter_map(|signature| {
            let reviewer = self.reviewers.iter().find(|reviewer| reviewer.public_key == signature.public_key)?;
            verify_signature(signature, &self.cluster_id, study, hash).then_some((signature.max_epsilon, reviewer))
        });
        let Some((max_epsilon, reviewer)) = trusted_signatures.min_by(|left, right| left.0.total_cmp(&right.0)) else {
            return Ok(None);
        };
        let max_epsilon = max_epsilon.min(package.get_spec().epsilon);
        let action = ApprovalAction::Signed { max_epsilon, reviewer: reviewer.name.clone() };
        if let Some(event) = last_event.filter(|event| event.action == action) {
            return Ok(event.to_approval());
        }
        self.store_package(package)?;
        Ok(self.append_event(study, hash, action)?.to_approval())
    }

    /// Returns every approval, accepted signature and withdrawal, oldest first.
    pub fn list_events(&self) -> Result<Vec<ApprovalEvent>> {
        let path = self.directory.join(LOG_FILE);
        let Some(record) = read_optional_file(&*self.file_system, &path)? else { return Ok(Vec::new()) };
        decode_record(LOG_FORMAT, &record).map_err(|error| {
            let cause =
                io::Error::other(format!("{error}. Remove the file, then repeat the withdrawals and approvals"));
            PackageError::Storage { path, cause }
        })
    }

    /// Returns the approvals that have not been withdrawn, oldest first.
    pub fn list_approvals(&self) -> Result<Vec<Approval>> {
        let events = self.list_events()?;
        let is_last = |event: &&ApprovalEvent| {
            self.find_last_event(&events, &event.study, event.package_hash)
                .is_some_and(|last| std::ptr::eq(last, *event))
        };
        Ok(events.iter().filter(is_last).filter_map(ApprovalEvent::to_approval).collect())
    }

    /// Returns the package other than `excluded_hash` that was last approved for `study`, and is not withdrawn.
    pub fn load_last_approved(&self, study: &str, excluded_hash: Hash) -> Result<Option<Package>> {
        let mut approvals = self.list_approvals()?.into_iter();
        let approval = approvals.rfind(|approval| approval.study == study && approval.package_hash != excluded_hash);
        Ok(approval.map(|approval| self.load_package(approval.package_hash)).transpose()?.flatten())
    }

    /// Keeps a copy of `package`. That approves nothing.
    pub fn store_package(&self, package: &Package) -> Result<()> {
        if self.load_package(package.get_hash())?.is_some() {
            return Ok(());
        }
        let (_lock, path) = (self.lock_directory()?, self.get_package_path(package.get_hash()));
        self.file_system.write_file_atomically(&path, &package.to_archive()).map_err(PackageError::wrap_io(&path))
    }

    /// Returns `None` if the copy is missing or damaged.
    pub fn load_package(&self, hash: Hash) -> Result<Option<Package>> {
        let archive = read_optional_file(&*self.file_system, &self.get_package_path(hash))?;
        Ok(archive.and_then(|archive| Package::from_archive(&archive, hash).ok()))
    }

    /// Removes the copies that the log does not name, apart from `offered_hashes`. An operator therefore cannot fill the
    /// disk with packages that nobody approves.
    pub fn remove_unapproved_packages(&self, offered_hashes: &[Hash]) -> Result<()> {
        let (_lock, events) = (self.lock_directory()?, self.list_events()?);
        let names = self
            .file_system
            .list_directory(&self.package_directory)
            .map_err(PackageError::wrap_io(&self.package_directory))?;
        for hash in names.iter().filter_map(|name| name.strip_suffix(".tar")?.parse().ok()) {
            if !offered_hashes.contains(&hash) && events.iter().all(|event| event.package_hash != hash) {
                let path = self.get_package_path(hash);
                self.file_system.remove_file(&path).map_err(PackageError::wrap_io(&path))?;
            }
        }
        Ok(())
    }

    fn get_package_path(&self, hash: Hash) -> PathBuf {
        self.package_directory.join(format!("{hash}.tar"))
    }

    fn find_last_event<'a>(&self, events: &'a [ApprovalEvent], study: &str, hash: Hash) -> Option<&'a ApprovalEvent> {
        events.iter().rfind(|it| it.cluster_id == self.cluster_id && it.package_hash == hash && it.covers_study(study))
    }

    /// Returns the event that then applies, which is the hospital's own if it precedes a signature.
    fn append_event(&self, study: &str, package_hash: Hash, action: ApprovalAction) -> Result<ApprovalEvent> {
        let (_lock, mut events) = (self.lock_directory()?, self.list_events()?);
        let is_signed = |action: &ApprovalAction| matches!(action, ApprovalAction::Signed { .. });
        if let Some(last) = self.find_last_event(&events, study, package_hash)
            && action != ApprovalAction::Withdrawn
            && (last.action == action || (is_signed(&action) && !is_signed(&last.action)))
        {
            return Ok(last.clone());
        }
        let (time_ms, cluster_id) = (get_unix_millis(), self.cluster_id.clone());
        let event = ApprovalEvent { time_ms, cluster_id, study: study.into(), package_hash, action };
        events.push(event.clone());
        let (path, record) = (self.directory.join(LOG_FILE), encode_record(LOG_FORMAT, &events));
        self.file_system.write_file_atomically(&path, &record).map_err(PackageError::wrap_io(&path))?;
        Ok(event)
    }

    fn lock_directory(&self) -> Result<Box<dyn Send + Sync>> {
        for directory in [&self.directory, &self.package_directory] {
            self.file_system.create_directory(directory).map_err(PackageError::wrap_io(directory))?;
        }
        let (path, mut attempt_count) = (self.directory.join("lock"), 1);
        loop {
            match self.file_system.lock_file(&path) {
                Err(error) if error.kind() == ErrorKind::WouldBlock && attempt_count < LOCK_ATTEMPT_COUNT => {
                    attempt_count += 1;
                    std::thread::sleep(LOCK_RETRY_INTERVAL);
                }
                result => return result.map_err(PackageError::wrap_io(&path)),
            }
        }
    }
}
