//! Serves a program's calls of the patients' budgets, within the approval's `max_epsilon`.

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use moefed_client::broker::{BudgetError, write_message};
use moefed_client::{
    BudgetReply, BudgetRequest, BudgetService, ClientError, ClientOptions, LocalBudget, LogEntry, read_privacy_log,
};
use moefed_platform::process::run_blocking;
use moefed_platform::{OsFileSystem, Transport};
use moefed_protocol::config::SiteConfig;
use moefed_protocol::{SubmissionId, Version};
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;
use tokio::time::{Instant, sleep};

use super::Broker;
use super::synthetic::SyntheticWitness;
use crate::files::LOCK_INTERVAL;
use crate::study::Study;

/// A session that has just been closed releases its lock within this time.
const OPEN_TIMEOUT: Duration = Duration::from_secs(10);
const REMEMBERED_ENTRY_COUNT: usize = 64;

pub(super) struct ProgramBudget {
    config: Arc<SiteConfig>,
    transport: Arc<dyn Transport>,
    max_epsilon: f64,
    session: Mutex<Session>,
    /// The latest entries of the privacy log, newest first.
    logged_entries: Mutex<VecDeque<LogEntry>>,
}

/// Lasts while the program has a site open.
#[derive(Default)]
struct Session {
    service: Weak<LocalBudget>,
    has_charge: bool,
    has_released_charge: bool,
    is_holding: bool,
    /// The time of a held step depends on the patients, so nothing may react to it before the release.
    held_steps: Vec<(Version, Option<SubmissionId>)>,
}

async fn write_reply(stream: &mut UnixStream, reply: Result<BudgetReply, ClientError>) -> io::Result<()> {
    write_message(stream, &reply.map_err(BudgetError::from)).await
}

impl ProgramBudget {
    pub fn new(study: &Study, max_epsilon: f64, synthetic_directory: Option<&Path>) -> Self {
        let (mut config, mut transport) = (study.kit.nodes.extend_config(&study.config), study.kit.transport.clone());
        if let Some(directory) = synthetic_directory {
            (config.state_directory, config.privacy.key_file) =
                (directory.join("budgets"), Some(directory.join("key")));
            transport = Arc::new(SyntheticWitness);
        }
        Self {
            config: config.into(),
            transport,
            max_epsilon,
            session: Mutex::default(),
            logged_entries: Mutex::default(),
        }
    }

    async fn open_service(&self) -> Result<Arc<LocalBudget>, ClientError> {
        let timeout_at = Instant::now() + OPEN_TIMEOUT;
        let service = loop {
            let (file_system, transport) = (Arc::new(OsFileSystem), self.transport.clone());
            match LocalBudget::open(&self.config, ClientOptions::default(), file_system, transport).await {
                Err(ClientError::StateLocked(_)) if Instant::now() < timeout_at => sleep(LOCK_INTERVAL).await,
                result => break Arc::new(result?),
            }
        };
        service.set_study_limit(Some(self.max_epsilon))?;
        *self.session.lock() = Session { service: Arc::downgrade(&service), ..Session::default() };
        Ok(service)
    }

    pub fn get_service(&self) -> Result<Arc<dyn BudgetService>, ClientError> {
        let service = self.session.lock().service.upgrade();
        Ok(service.ok_or_else(|| ClientError::InvalidInput("the program has no site open".into()))?)
    }

    pub fn has_released_charge(&self) -> bool {
        self.session.lock().has_released_charge
    }

    pub fn remember_entry(&self, entry: LogEntry) {
        let mut entries = self.logged_entries.lock();
        entries.push_front(entry);
        entries.truncate(REMEMBERED_ENTRY_COUNT);
    }

    /// Searches the file too, for what an earlier program logged.
    pub async fn has_logged(&self, is_match: impl Fn(&LogEntry) -> bool) -> Result<bool, ClientError> {
        if self.logged_entries.lock().iter().any(&is_match) {
            return Ok(true);
        }
        let config = self.config.clone();
        let log = run_blocking(move || read_privacy_log(&config, &OsFileSystem)).await?;
        let entries = log.entries.into_iter().rev().filter(|entry| entry.study == self.config.get_study());
        Ok(entries.map(LogEntry::from).find(is_match).map(|entry| self.remember_entry(entry)).is_some())
    }
}

impl Broker {
    /// The end of the connection discards the held charges.
    pub(super) async fn serve_budget_session(&self, mut stream: UnixStream) -> io::Result<()> {
        let _service = match self.budget.open_service().await {
            Ok(service) => service,
            Err(error) => return write_reply(&mut stream, Err(error)).await,
        };
        self.tracker.set_holding(false);
        write_reply(&mut stream, Ok(BudgetReply::Done)).await?;
        stream.read_u8().await.map(drop)
    }

    pub(super) async fn serve_budget_call(&self, mut stream: UnixStream, request: BudgetRequest) -> io::Result<()> {
        tokio::select! {
            reply = self.call_budget(request) => write_reply(&mut stream, reply).await,
            _ = stream.read_u8() => Ok(()),
        }
    }

    pub(super) async fn call_budget(&self, request: BudgetRequest) -> Result<BudgetReply, ClientError> {
        let (entry, is_holding) = match &request {
            BudgetRequest::AppendToLog(entry) => (Some((**entry).clone()), None),
            BudgetRequest::CommitCharge(commit) => (commit.log_entry.clone().map(LogEntry::from), None),
            BudgetRequest::HoldCharges => (None, Some(true)),
            BudgetRequest::ReleaseCharges => (None, Some(false)),
            _ => (None, None),
        };
        let is_charge = matches!(request, BudgetRequest::CommitCharge(_));
        let reply = self.budget.get_service()?.call(request).await?;

        let mut session = self.budget.session.lock();
        session.has_charge |= is_charge;
        session.is_holding = is_holding.unwrap_or(session.is_holding);
        if let Some(LogEntry::Submission(step)) = &entry
            && (is_charge || step.tokens.0.is_empty())
        {
            session.held_steps.push((step.base_version, step.submission_id));
        }
        if !session.is_holding {
            session.has_released_charge = session.has_charge;
            session.held_steps.drain(..).for_each(|(base_version, id)| self.tracker.observe_step(base_version, id));
        }
        self.tracker.set_holding(session.is_holding);
        // An entry without tokens may be held, and describes nothing that is sent.
        let is_withheld = |entry: &LogEntry| matches!(entry, LogEntry::Submission(step) if step.tokens.0.is_empty());
        entry.into_iter().filter(|entry| !is_withheld(entry)).for_each(|entry| self.budget.remember_entry(entry));
        Ok(reply)
    }
}
