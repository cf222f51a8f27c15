//! The client of operators and auditors. It has no state on disk.

mod audit;
mod backup;
mod bootstrap;
mod known_accounts;
mod model;
mod model_files;
mod named_studies;
mod packages;
mod restore;
mod round_export;
mod study;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use futures::StreamExt;
use moefed_platform::process::generate_random_u64;
use moefed_platform::{Transport, load_config};
use moefed_protocol::admin::{AccountInfo, ActionRecord, ActionRequest, AdminAction};
use moefed_protocol::api::RoundInfo;
use moefed_protocol::config::{AdminConfig, Token};
use moefed_protocol::evaluation::{EvaluationPage, EvaluationQuery};
use moefed_protocol::limits::validate_name;
use moefed_protocol::round::RoundRecord;
use moefed_protocol::status::ClusterStatus;
use moefed_protocol::{ErrorCode, Hash, ModelLayout, Receipt, Settings, Version};
use tokio::sync::OnceCell;
use tokio::time::Instant;

pub use self::audit::{AuditReport, ExpertShares, SiteShare};
pub use self::backup::{BackupDamage, BackupDirectory, BackupOutcome};
pub use self::known_accounts::{KnownAccounts, list_assigned_tokens};
pub use self::model::ClusterSpec;
pub use self::named_studies::StudySpec;
pub use self::study::Predecessor;
use crate::connection::{Connection, Request, create_transport, parse_json};
use crate::evaluations::fetch_evaluations;
use crate::receipts::fetch_receipt_pages;
use crate::{ClientError, ClientOptions, Result};

#[derive(Clone)]
pub struct Admin {
    config: Arc<AdminConfig>,
    transport: Arc<dyn Transport>,
    operator: Option<Arc<Connection>>,
    auditor: Option<Arc<Connection>>,
    /// Either of the two, for the endpoints that both roles may use.
    reader: Arc<Connection>,
    layout: Arc<OnceCell<Arc<ModelLayout>>>,
    /// See [`Self::with_bootstrap_candidate`].
    bootstrap_candidates: Vec<Arc<Connection>>,
}

impl Admin {
    /// Opens the client of the configuration file at `config_path`, on the real network.
    pub fn connect(config_path: &Path, options: ClientOptions) -> Result<Self> {
        Self::connect_with_config(load_config(config_path)?, config_path, options)
    }

    /// Like [`Self::connect`] with this client's options, but with `token` as the `operator_token`.
    pub fn reconnect_with_token(&self, config_path: &Path, token: Token) -> Result<Self> {
        let config = AdminConfig { operator_token: Some(token), ..load_config(config_path)? };
        Self::connect_with_config(config, config_path, self.reader.options.clone())
    }

    fn connect_with_config(mut config: AdminConfig, config_path: &Path, options: ClientOptions) -> Result<Self> {
        config.resolve_paths(config_path.parent().unwrap_or(Path::new("")));
        crate::options::select_study(&mut config.study, None)?;
        let transport = create_transport(&config.connection, None)?;
        Self::open(config, options, transport)
    }

    /// Sends no request.
    pub fn open(config: AdminConfig, options: ClientOptions, transport: Arc<dyn Transport>) -> Result<Self> {
        let connect = |token: &Token| {
            Connection::new(
                &config.cluster_id,
                config.get_study(),
                &config.connection,
                token,
                options.clone(),
                transport.clone(),
            )
        };
        let operator = config.operator_token.as_ref().map(connect).transpose()?;
        let auditor = config.auditor_token.as_ref().map(connect).transpose()?;
        let reader = require_token(operator.as_ref().or(auditor.as_ref()), "operator_token or auditor_token")?.clone();
        let (config, layout) = (Arc::new(config), Arc::default());
        Ok(Self { config, transport, operator, auditor, reader, layout, bootstrap_candidates: Vec::new() })
    }

    fn get_operator(&self) -> Result<&Arc<Connection>> {
        require_token(self.operator.as_ref(), "operator_token")
    }

    /// Returns this client without its `operator_token`, if it has both tokens.
    pub fn restrict_to_auditor(&self) -> Option<Self> {
        let reader = self.operator.as_ref().and(self.auditor.clone())?;
        let config = AdminConfig { operator_token: None, ..AdminConfig::clone(&self.config) }.into();
        Some(Self { config, operator: None, reader, ..self.clone() })
    }

    /// Returns whether a node with a ledger has responded to this client.
    pub fn has_reached_ledger(&self) -> bool {
        self.operator.iter().chain(&self.auditor).any(|connection| connection.has_reached_ledger())
    }

    pub fn get_cluster_id(&self) -> &str {
        &self.reader.cluster_id
    }

    pub async fn get_layout(&self) -> Result<Arc<ModelLayout>> {
        self.layout.get_or_try_init(|| self.reader.request_json(Request::get("/v1/model".into()))).await.cloned()
    }

    /// Succeeds if any node answers, with or without a quorum. A node that sees no leader may be the one that is cut
    /// off, and one without stripes may have an empty disk. The others are then asked too, for the most complete answer.
    pub async fn get_status(&self) -> Result<ClusterStatus> {
        self.fetch_status("/v1/status").await
    }

    /// Like [`Self::get_status`], but it may lack the experts, whose stripes take 62 bytes each.
    pub async fn get_status_summary(&self) -> Result<ClusterStatus> {
        self.fetch_status("/v1/status?experts=").await
    }

    async fn fetch_status(&self, path: &str) -> Result<ClusterStatus> {
        let (connection, request) = (self.get_operator()?, Request::get(path.into()));
        let rank_status = |status: &ClusterStatus| {
            let reachable_count = status.nodes.iter().filter(|node| node.is_reachable).count();
            (status.ledger_leader.is_some(), !status.gate.is_empty(), reachable_count)
        };
        let mut best_status: ClusterStatus = parse_json(&request, &connection.send_request(&request).await?)?;
        let mut other_statuses = std::pin::pin!(connection.request_from_all::<ClusterStatus>(&request));
        while (best_status.ledger_leader.is_none() || best_status.gate.is_empty())
            && let Some(status) = other_statuses.next().await
        {
            if rank_status(&status) > rank_status(&best_status) {
                best_status = status;
            }
        }
        Ok(best_status)
    }

    pub async fn get_round(&self) -> Result<RoundInfo> {
        self.reader.poll_round(None).await
    }

    /// Waits until `minimum` is published, for as long as the cluster answers.
    pub async fn wait_for_version(&self, minimum: Version) -> Result<RoundInfo> {
        loop {
            let round = self.reader.poll_round(Some(minimum)).await?;
            if round.version >= minimum {
                return Ok(round);
            }
            if let Some(final_version) = round.final_version {
                return Err(ClientError::StudyFinished(final_version));
            }
        }
    }

    /// Closes the open round and returns its version once that is published.
    pub async fn close_round(&self) -> Result<Version> {
        let round = self.get_round().await?.open_round;
        self.execute(AdminAction::CloseRound { round }).await?;
        self.wait_for_publication(round).await
    }

    /// Finishes the study and returns its final version once that is published.
    pub async fn finish_study(&self) -> Result<Version> {
        self.wait_for_publication(self.execute(AdminAction::FinishStudy).await?.version.unwrap_or_default()).await
    }

    /// Waits for the closed `round` for at most the timeout, and then fails with the cluster's problems.
    pub async fn wait_for_publication(&self, round: Version) -> Result<Version> {
        let (closed_at, timeout) = (Instant::now(), self.reader.options.timeout);
        while self.reader.poll_round(Some(round)).await?.version < round {
            if closed_at.elapsed() >= timeout {
                let cause = self.get_status_summary().await?.problems.join(" ");
                return Err(ClientError::Unavailable {
                    request: format!("the publication of round {round}"),
                    timeout,
                    cause,
                });
            }
        }
        Ok(round)
    }

    /// Executes `action` once, however often the request is retried.
    pub async fn execute(&self, action: AdminAction) -> Result<ActionRecord> {
        self.send_action(action, None).await
    }

    /// Replaces the settings by the result of `update`, which is called again if another operator changes them first.
    pub async fn update_settings<E: From<ClientError>>(
        &self,
        update: impl Fn(Settings) -> Result<Settings, E>,
    ) -> Result<Settings, E> {
        let mut current = self.get_round().await?.settings;
        loop {
            let settings = update(current.clone())?;
            let action = AdminAction::UpdateSettings { settings: settings.clone() };
            match self.send_action(action, Some(current.clone().into())).await {
                Err(error) if error.get_api_code() == Some(ErrorCode::Conflict) => {
                    let expected = std::mem::replace(&mut current, self.get_round().await?.settings);
                    if current == expected {
                        return Err(error.into());
                    }
                }
                result => return Ok(result.map(|_| settings)?),
            }
        }
    }

    async fn send_action(&self, action: AdminAction, expected_settings: Option<Box<Settings>>) -> Result<ActionRecord> {
        let request = ActionRequest { request_id: generate_random_u64(), action, expected_settings };
        self.get_operator()?.request_json(Request::post_json("/v1/actions".into(), &request)).await
    }

    /// Lets a majority of voters resume without the rest. The caller asserts that no disk was rolled back.
    pub async fn resume_consensus(&self) -> Result<()> {
        self.get_operator()?.send_request(&Request::post("/v1/consensus/resume".into())).await.map(drop)
    }

    pub async fn list_actions(&self) -> Result<Vec<ActionRecord>> {
        let mut records = Vec::new();
        loop {
            match self.fetch_action_page(records.len() as u64).await? {
                page if page.is_empty() => break,
                page => records.extend(page),
            }
        }
        if let lost_count @ 1.. = records.iter().filter(|record| record.is_none()).count() {
            tracing::warn!(lost_count, "the list lacks actions whose records the cluster has lost");
        }
        Ok(records.into_iter().flatten().collect())
    }

    /// Returns `None` for an action whose record is lost.
    async fn fetch_action_page(&self, first_index: u64) -> Result<Vec<Option<ActionRecord>>> {
        self.reader.request_json(Request::get(format!("/v1/actions?allow_lost=true&first_index={first_index}"))).await
    }

    pub async fn list_accounts(&self) -> Result<Vec<AccountInfo>> {
        self.get_operator()?.request_json(Request::get("/v1/accounts".into())).await
    }

    /// Returns the hashes of the tokens that were revoked or replaced from feature level 5 on.
    pub async fn list_revoked_tokens(&self) -> Result<BTreeSet<Hash>> {
        match self.get_operator()?.request_json(Request::get("/v1/revoked-tokens".into())).await {
            // Nodes of release 0.3.1 lack the endpoint.
            Err(error) if error.get_api_code() == Some(ErrorCode::NotFound) => Ok(BTreeSet::new()),
            result => result,
        }
    }

    /// Returns the receipts of `site` whose base versions lie in the inclusive range.
    pub async fn list_receipts(
        &self,
        site: &str,
        from_version: Option<Version>,
        to_version: Option<Version>,
    ) -> Result<Vec<Receipt>> {
        validate_name("site", site)?;
        fetch_receipt_pages(&self.reader, &format!("/v1/sites/{site}/receipts"), from_version, to_version).await
    }

    pub async fn list_evaluations(&self, query: EvaluationQuery) -> Result<EvaluationPage> {
        fetch_evaluations(&self.reader, query).await
    }

    pub async fn get_round_record(&self, round: Version) -> Result<RoundRecord> {
        self.reader.request_json(Request::get(format!("/v1/rounds/{round}"))).await
    }
}

fn require_token<'a>(connection: Option<&'a Arc<Connection>>, key: &str) -> Result<&'a Arc<Connection>> {
    connection.ok_or_else(|| ClientError::InvalidInput(format!("this operation needs {key} in the configuration file")))
}
