//! Keeps the operator's history current: it records each action before sending it, and copies the cluster's action log.

use std::sync::Arc;
use std::time::Duration;

use moefed_platform::process::{generate_random_u64, get_unix_millis, run_blocking};
use moefed_protocol::admin::{ActionRecord, ActionRequest, AdminAction};
use moefed_protocol::api::RoundInfo;
use moefed_protocol::backup::Backup;
use moefed_protocol::{ErrorCode, Version};

use super::Admin;
use super::history::{ActionLogCopy, SentAction, UNKNOWN_INCARNATION, get_action_id, get_incarnation};
use crate::connection::Request;
use crate::{ClientError, Result};

/// The `operator` of a record that the cluster has not confirmed. It is not a valid account name.
const UNCONFIRMED_OPERATOR: &str = "(unconfirmed)";

/// The durable form of an [`super::OperatorHistory`]. Methods block, and several processes may call them at once.
pub trait HistoryStore: Send + Sync {
    /// Appends an entry, or replaces the one with the same `request_id`.
    fn write_action(&self, action: &SentAction) -> Result<()>;

    fn remove_action(&self, request_id: u64) -> Result<()>;

    fn count_entries(&self) -> Result<usize>;

    fn read_log(&self, incarnation: Version) -> Result<Option<ActionLogCopy>>;

    fn remove_log(&self, incarnation: Version) -> Result<()>;

    /// Keeps a stored copy that is longer than `log`.
    fn write_log(&self, incarnation: Version, log: &ActionLogCopy) -> Result<()>;
}

impl Admin {
    pub fn with_history(self, store: Arc<dyn HistoryStore>) -> Self {
        Self { history: Some(store), ..self }
    }

    /// Returns the default value if this client has no history.
    async fn access_history<T: Default + Send + 'static>(
        &self,
        access: impl FnOnce(&dyn HistoryStore) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let Some(store) = self.history.clone() else { return Ok(T::default()) };
        run_blocking(move || access(&*store)).await
    }

    async fn get_round_with_restores(&self) -> Result<RoundInfo> {
        let mut round = self.get_round().await?;
        // Release 0.1.0 lists its restores only in a backup.
        if round.feature_level.is_none() {
            round.restores =
                self.get_operator()?.request_json::<Backup>(Request::get("/v1/backup".into())).await?.restores;
        }
        Ok(round)
    }

    /// Copies the actions that the history lacks from the cluster.
    pub async fn update_history(&self) -> Result<()> {
        if self.history.is_none() {
            return Ok(());
        }
        let (started_at_ms, entry_count) = (get_unix_millis(), self.access_history(|it| it.count_entries()).await?);
        let round = self.get_round_with_restores().await?;
        let incarnation = get_incarnation(&round.restores);
        let mut log = self.access_history(move |store| store.read_log(incarnation)).await?.unwrap_or_default();
        let incarnation_id = round.layout_hash.map(|_| round.incarnation_id.unwrap_or(0));
        // A `cluster init` or a `study start` of an earlier release can reuse the version of an incarnation, and a
        // rollback of the disks truncates its log.
        if let Some(last_id) = log.last_action_id
            && let page = self.fetch_action_page(log.action_count.saturating_sub(1)).await?
            && page.first().is_none_or(|record| record.as_ref().is_some_and(|record| get_action_id(record) != last_id))
            && self.get_round_with_restores().await?.restores == round.restores
        {
            self.save_rolled_back_actions(&log, incarnation_id).await?;
            log = self.access_history(move |store| store.remove_log(incarnation).map(|()| Default::default())).await?;
        }
        (log.first_version, log.latest_version, log.restores) = (round.first_version, round.version, round.restores);
        log.incarnation_id = incarnation_id.or(log.incarnation_id);
        let lacks_accounts = incarnation > Version(0) && log.accounts.iter().all(|it| it.token_hash.is_none());
        // An auditor cannot list the accounts, and still copies the actions.
        let mut accounts = if lacks_accounts { self.list_accounts().await.ok() } else { None };
        loop {
            let page = self.fetch_action_page(log.action_count).await?;
            let is_complete = page.is_empty();
            if is_complete {
                (log.completed_at_ms, log.entry_count) = (Some(started_at_ms), entry_count);
                log.accounts = accounts.take().unwrap_or(log.accounts);
            } else if self.get_round_with_restores().await?.restores != log.restores {
                return Err(ClientError::InvalidResponse("the cluster was restored during this command".into()));
            }
            for record in page {
                log.last_action_id = record.as_ref().map(get_action_id);
                log.has_lost_record |= record.is_none();
                // An operator may close every round, and a restore has no use for those records.
                let record = record.filter(|record| !matches!(record.action, AdminAction::CloseRound { .. }));
                log.records.extend(record.map(|record| (log.action_count, record)));
                log.action_count += 1;
            }
            log = self.access_history(move |store| store.write_log(incarnation, &log).map(|()| log)).await?;
            if is_complete {
                return Ok(());
            }
        }
    }

    /// Writes an entry for each action of `log` that the cluster lacks, if it is the same cluster: it has the same
    /// `incarnation_id`, or an earlier action of `log`.
    async fn save_rolled_back_actions(&self, log: &ActionLogCopy, incarnation_id: Option<u64>) -> Result<()> {
        let mut common_count = 0;
        for (&action_index, record) in log.records.iter().rev() {
            if let Some(Some(current)) = self.fetch_action_page(action_index).await?.first()
                && get_action_id(current) == get_action_id(record)
            {
                common_count = action_index + 1;
                break;
            }
        }
        if common_count == 0 && (incarnation_id.is_none() || incarnation_id != log.incarnation_id) {
            return Ok(());
        }
        for (_, record) in log.records.range(common_count..).filter(|(_, record)| record.action.outlasts_restore()) {
            let sent = SentAction {
                record: record.clone(),
                incarnation: get_incarnation(&log.restores),
                first_version: log.first_version,
                deadline_ms: None,
                min_action_index: common_count,
                is_rolled_back: true,
            };
            self.write_action(sent).await?;
        }
        Ok(())
    }

    /// Like [`Self::update_history`], for a command whose own result does not depend on it. A later call continues it.
    pub async fn try_update_history(&self, timeout: Duration) {
        match tokio::time::timeout(timeout, self.update_history()).await {
            Ok(Ok(())) => {}
            Ok(Err(error @ ClientError::Storage { .. })) => tracing::warn!(%error, "cannot update the history"),
            result => tracing::debug!(?result, "the history may lack actions of other operators"),
        }
    }

    /// Awaits `response`, which a command needs before it can send `action`. Until the cluster responds, the history has
    /// `action` as unconfirmed, so that a restore after the outage knows of it.
    pub async fn record_attempt<T>(&self, action: AdminAction, response: impl Future<Output = Result<T>>) -> Result<T> {
        self.record_attempt_with_id(generate_random_u64(), action, response).await
    }

    async fn record_attempt_with_id<T>(
        &self,
        request_id: u64,
        action: AdminAction,
        response: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.get_operator()?;
        let time_ms = get_unix_millis();
        let attempt = SentAction {
            record: ActionRecord { request_id, operator: UNCONFIRMED_OPERATOR.into(), time_ms, action, version: None },
            incarnation: UNKNOWN_INCARNATION,
            first_version: Version(0),
            // The action is not in flight, so any later copy of a log resolves it.
            deadline_ms: Some(time_ms),
            min_action_index: 0,
            is_rolled_back: false,
        };
        self.write_action(attempt).await?;
        let result = response.await;
        if !matches!(result, Err(ClientError::Unavailable { .. })) {
            self.access_history(move |store| store.remove_action(request_id)).await?;
        }
        result
    }

    async fn write_action(&self, sent: SentAction) -> Result<()> {
        self.access_history(move |store| store.write_action(&sent)).await
    }

    /// An action that a restore would repeat is sent only once it is durable in the history.
    pub(super) async fn record_and_send_action(&self, request: ActionRequest) -> Result<ActionRecord> {
        let connection = self.get_operator()?;
        let response = connection.request_json::<ActionRecord>(Request::post_json("/v1/actions".into(), &request));
        if self.history.is_none() || !request.action.outlasts_restore() {
            return response.await;
        }
        let (ActionRequest { request_id, action, .. }, timeout) = (request, connection.options.timeout);
        let round = self.record_attempt_with_id(request_id, action.clone(), self.get_round_with_restores()).await?;
        // The action may invalidate this client's token.
        self.try_update_history(timeout / 4).await;
        let (operator, time_ms) = (UNCONFIRMED_OPERATOR.into(), round.server_time_ms);
        let incarnation = get_incarnation(&round.restores);
        let log = self.access_history(move |store| store.read_log(incarnation)).await.ok().flatten();
        let mut sent = SentAction {
            record: ActionRecord { request_id, operator, time_ms, action, version: None },
            incarnation,
            min_action_index: log.map_or(0, |log| log.action_count),
            is_rolled_back: false,
            first_version: round.first_version,
            deadline_ms: Some(get_unix_millis().saturating_add(timeout.as_millis() as u64)),
        };
        self.write_action(sent.clone()).await?;
        let result = response.await;
        match &result {
            Ok(record) => (sent.record, sent.deadline_ms) = (record.clone(), None),
            Err(_) => sent.deadline_ms = Some(get_unix_millis()),
        }
        let written = match result.as_ref().err().and_then(ClientError::get_api_code) {
            // A retry gets these codes if the first attempt has invalidated this client's token.
            None | Some(ErrorCode::Unauthenticated | ErrorCode::Forbidden) => self.write_action(sent).await,
            Some(_) => self.access_history(move |store| store.remove_action(request_id)).await,
        };
        if let Err(error) = written {
            tracing::warn!(%error, "the history lacks the response to the action");
        }
        if result.is_ok() {
            self.try_update_history(timeout / 4).await;
        }
        result
    }
}
