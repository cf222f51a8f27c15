//! Keeps the operator's history current: it records each action before sending it, and copies the cluster's action log.

use std::sync::Arc;
use std::time::Duration;

use moefed_platform::process::{generate_random_u64, get_unix_millis, run_blocking};
use moefed_protocol::admin::{ActionRecord, ActionRequest, AdminAction};
use moefed_protocol::api::RoundInfo;
use moefed_protocol::backup::Backup;
use moefed_protocol::{ErrorCode, Version};

use super::history::{ActionLogCopy, SentAction, UNKNOWN_INCARNATION, get_action_id, get_incarnation};
use super::{Admin, OperatorHistory};
use crate::connection::Request;
use crate::{ClientError, Result};

/// The `operator` of a record that the cluster has not confirmed. It is not a valid account name.
const UNCONFIRMED_OPERATOR: &str = "(unconfirmed)";

/// The durable form of an [`OperatorHistory`]. Methods block, and several processes may call them at once.
pub trait HistoryStore: Send + Sync {
    /// Appends an entry, or replaces the one with the same `request_id`.
    fn write_action(&self, action: &SentAction) -> Result<()>;

    fn remove_action(&self, request_id: u64) -> Result<()>;

    fn count_entries(&self) -> Result<usize>;

    fn read_log(&self, incarnation: Version) -> Result<Option<ActionLogCopy>>;

    fn read_history(&self) -> Result<OperatorHistory>;

    /// Keeps the stored copy unless [`ActionLogCopy::can_replace`] holds.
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
        let history = self.read_history(incarnation).await?;
        let (mut log, mut is_rolled_back) = (history.logs.get(&incarnation).cloned().unwrap_or_default(), false);
        let incarnation_id = round.layout_hash.map(|_| round.incarnation_id.unwrap_or(0));
        // A `cluster init` or a `study start` of an earlier release can reuse the version of an incarnation, and a
        // rollback of the disks truncates its log.
        if let Some(last_index) = log.action_count.checked_sub(1)
            && let page = self.fetch_action_page(last_index).await?
            && page.first().is_none_or(|record| {
                record
                    .as_ref()
                    .zip(log.last_action_id)
                    .is_some_and(|(record, last_id)| get_action_id(record) != last_id)
            })
            && self.get_round_with_restores().await?.restores == round.restores
        {
            let common_count = self.count_common_actions(&log).await?;
            if common_count > 0 || (incarnation_id.is_some() && incarnation_id == log.incarnation_id) {
                log.save_rolled_back_actions(common_count);
                log.truncate_records(common_count);
            } else {
                // The copy may be that of another cluster.
                let ActionLogCopy { first_epoch, rolled_back_actions, .. } = log;
                log = ActionLogCopy { first_epoch, rolled_back_actions, ..Default::default() };
            }
            is_rolled_back = true;
        }
        log.epoch = history.choose_epoch(incarnation, &log, is_rolled_back);
        if is_rolled_back {
            log.rollback_epoch = log.epoch;
        } else if !history.logs.contains_key(&incarnation) {
            log.first_epoch = log.epoch;
        }
        (log.first_version, log.latest_version, log.restores) = (round.first_version, round.version, round.restores);
        log.earlier_first_versions = round.earlier_first_versions;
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
                let sent_epoch =
                    record.as_ref().and_then(|it| history.find_sent_epoch(it, incarnation, log.action_count));
                log.append_record(record, sent_epoch.unwrap_or(log.epoch));
                if sent_epoch.is_some() {
                    log.epoch = history.choose_epoch(incarnation, &log, is_rolled_back);
                }
                log.first_epoch = log.first_epoch.min(sent_epoch.unwrap_or(log.epoch));
            }
            log = self.access_history(move |store| store.write_log(incarnation, &log).map(|()| log)).await?;
            if is_complete {
                return Ok(());
            }
        }
    }

    /// If a file of the history is unreadable, the result has only the log of `incarnation`, which can still be updated.
    async fn read_history(&self, incarnation: Version) -> Result<OperatorHistory> {
        let read_history = move |store: &dyn HistoryStore| {
            store.read_history().or_else(|error| {
                tracing::debug!(%error, "cannot read the whole history");
                let logs = store.read_log(incarnation)?.map(|log| (incarnation, log)).into_iter().collect();
                Ok(OperatorHistory { logs, ..Default::default() })
            })
        };
        self.access_history(read_history).await
    }

    /// Returns the length of the log up to the last of `log.records` that the cluster still has.
    async fn count_common_actions(&self, log: &ActionLogCopy) -> Result<u64> {
        for (&action_index, record) in log.records.iter().rev() {
            if let Some(Some(current)) = self.fetch_action_page(action_index).await?.first()
                && get_action_id(current) == get_action_id(record)
            {
                return Ok(action_index + 1);
            }
        }
        Ok(0)
    }

    /// Like [`Self::update_history`], for a command whose own result does not depend on it. A later call continues it.
    /// Returns whether the update is complete.
    pub async fn try_update_history(&self, timeout: Duration) -> bool {
        match tokio::time::timeout(timeout, self.update_history()).await {
            Ok(Ok(())) => return true,
            Ok(Err(error @ ClientError::Storage { .. })) => tracing::warn!(%error, "cannot update the history"),
            result => tracing::debug!(?result, "the history may lack actions of other operators"),
        }
        false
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
            epoch: 0,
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
        let is_updated = self.try_update_history(timeout / 4).await;
        let (operator, time_ms) = (UNCONFIRMED_OPERATOR.into(), round.server_time_ms);
        let incarnation = get_incarnation(&round.restores);
        let history = self.read_history(incarnation).await.unwrap_or_default();
        let log = history.logs.get(&incarnation).cloned().unwrap_or_default();
        let mut sent = SentAction {
            record: ActionRecord { request_id, operator, time_ms, action, version: None },
            incarnation,
            min_action_index: log.action_count,
            epoch: history.choose_epoch(incarnation, &log, !is_updated),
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
