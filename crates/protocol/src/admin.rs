//! Bodies of the endpoints that operators and auditors use.
//!
//! | Request | Role | Response |
//! |---|---|---|
//! | `POST /v1/cluster` with a [`Genesis`] | bootstrap token | 204; idempotent |
//! | `PUT /v1/weights/{stripe}/{hash}` with raw f32 | operator | 204, once it is durable on a majority |
//! | `POST /v1/cluster/open` | operator | 204; opens the first round |
//! | `GET /v1/status` | operator | [`crate::status::ClusterStatus`]; needs no quorum |
//! | `POST /v1/actions` with an [`ActionRequest`] | operator | [`ActionRecord`] |
//! | `GET /v1/actions` | operator, auditor | list of [`ActionRecord`] |
//! | `GET /v1/accounts` | operator | list of [`AccountInfo`] |
//! | `GET /v1/revoked-tokens` | operator | list of the hashes of revoked and replaced tokens |
//! | `GET /v1/sites/{name}/receipts?from_version=V&to_version=V` | operator, auditor | list of [`crate::Receipt`] |
//! | `GET /v1/rounds/{round}` | operator, auditor | [`crate::round::RoundRecord`] |
//! | `GET /v1/submissions/{id}/manifest` | auditor | [`crate::Manifest`] |
//! | `GET /v1/submissions/{id}/chunks/{stripe}` | auditor | the stored chunk |
//! | `POST /v1/consensus/resume` | operator | 204; needs no quorum |
//!
//! Operators and auditors may also use the read endpoints of [`crate::api`].

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::layout::LayoutSpec;
use crate::privacy::SitePrivacy;
use crate::{ApiError, ErrorCode, Hash, ModelLayout, NodeSpec, Receipt, Settings, TimelineId, Version};

/// The name of the first operator's account.
pub const OPERATOR_NAME: &str = "operator";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Site,
    Operator,
    Auditor,
    /// An operator of the named studies that list it, and of nothing else. From feature level 5 on.
    StudyOperator,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AccountState {
    #[default]
    Active,
    Suspended,
    /// Final, unless the token is rotated.
    Revoked,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountSpec {
    pub name: String,
    pub role: Role,
    /// The hash of the token's UTF-8 bytes. The cluster never stores a token.
    pub token_hash: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountInfo {
    pub name: String,
    pub role: Role,
    pub state: AccountState,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_hash: Option<Hash>,
}

/// An account as the ledger holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Account {
    pub spec: AccountSpec,
    pub state: AccountState,
}

/// Returns the active operator whose token a node without a ledger accepts: [`OPERATOR_NAME`], or else the first.
pub fn find_bootstrap_operator<'a>(accounts: impl IntoIterator<Item = &'a Account>) -> Option<&'a Account> {
    let operators =
        accounts.into_iter().filter(|it| (it.spec.role, it.state) == (Role::Operator, AccountState::Active));
    operators.min_by_key(|account| account.spec.name != OPERATOR_NAME)
}

impl Account {
    /// A revoked account becomes active; a suspended one stays suspended.
    pub fn replace_token(&mut self, token_hash: Hash) {
        self.spec.token_hash = token_hash;
        if self.state == AccountState::Revoked {
            self.state = AccountState::Active;
        }
    }

    pub fn check_active(&self) -> Result<(), ApiError> {
        let name = &self.spec.name;
        match self.state {
            AccountState::Active => Ok(()),
            AccountState::Suspended => Err(ApiError::new(ErrorCode::Forbidden, format!("account {name} is suspended"))),
            AccountState::Revoked => {
                Err(ApiError::new(ErrorCode::Unauthenticated, format!("the token of account {name} is revoked")))
            }
        }
    }
}

/// The first ledger entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Genesis {
    pub cluster_id: String,
    #[schema(value_type = LayoutSpec)]
    pub layout: ModelLayout,
    /// The hash of each stripe of the imported model.
    pub stripe_hashes: Vec<Hash>,
    pub nodes: Vec<NodeSpec>,
    pub accounts: Vec<AccountSpec>,
    #[serde(deserialize_with = "Settings::deserialize_strictly")]
    pub settings: Settings,
    /// Set for every study but the first. From feature level 3 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previous_study: Option<PreviousStudy>,
    /// The node chooses it. From feature level 5 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeline: Option<TimelineId>,
}

/// What a study takes over from the finished one before it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PreviousStudy {
    pub final_version: Version,
    pub restores: BTreeMap<Version, Version>,
    pub account_states: BTreeMap<String, AccountState>,
    pub site_privacy: BTreeMap<String, SitePrivacy>,
    /// The earlier nodes that the next study leaves out. From feature level 4 on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_nodes: Vec<NodeSpec>,
    /// The version of the next study's model. If it is zero or absent, that is the next multiple of 1,000,000. From
    /// feature level 4 on.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub next_first_version: Version,
    /// The keys of `restores` that began a study, and so discarded no published round. From feature level 4 on.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub earlier_first_versions: BTreeSet<Version>,
    /// From feature level 5 on.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked_token_hashes: BTreeSet<Hash>,
    /// There is no backup of the previous study, so `final_version` is only a lower bound. From feature level 5 on.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub is_new_cluster: bool,
}

impl PreviousStudy {
    /// Returns the version of the next study's imported model.
    pub fn get_next_first_version(&self) -> Version {
        match self.next_first_version {
            Version(0) => round_up_study_version(self.final_version),
            version => version,
        }
    }
}

/// Returns the first multiple of 1,000,000 above `final_version`.
pub fn round_up_study_version(final_version: Version) -> Version {
    const VERSION_STEP: u64 = 1_000_000;
    Version((final_version.0 / VERSION_STEP + 1).saturating_mul(VERSION_STEP))
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "action", rename_all = "snake_case")]
pub enum AdminAction {
    /// Refused if the round is empty. Succeeds without effect if it is already closed.
    CloseRound {
        round: Version,
    },
    PauseRounds,
    /// Also reopens a finished study.
    ResumeRounds,
    /// Publishes the open round, if it has submissions, and refuses all later ones. From feature level 3 on.
    FinishStudy,
    /// The round duration and the policy apply from the next round on.
    UpdateSettings {
        #[serde(deserialize_with = "Settings::deserialize_strictly")]
        settings: Settings,
    },
    PinVersion {
        version: Version,
    },
    UnpinVersion {
        version: Version,
    },
    /// Publishes the open round, if it has submissions, and then the weights of `version` as a round of its own.
    RevertModel {
        version: Version,
    },
    AddAccounts {
        accounts: Vec<AccountSpec>,
    },
    SetAccountState {
        name: String,
        state: AccountState,
    },
    RotateToken {
        name: String,
        token_hash: Hash,
    },
    AddNode {
        node: NodeSpec,
    },
    /// Moves the node's stripes and its vote to other nodes.
    DrainNode {
        name: String,
    },
    /// Drains the node, then removes it.
    RemoveNode {
        name: String,
    },
    /// Lets a restored cluster serve every active account. From feature level 5 on.
    ConfirmRestore,
    /// Takes effect at once if the open round is empty, and otherwise with the next round. Its blocks must have been
    /// uploaded. From feature level 5 on.
    PublishPackage {
        package: crate::package::PublishedPackage,
    },
    /// The record of `POST /v1/studies`. It cannot be requested as an action. This and the following are from feature
    /// level 5 on.
    CreateStudy {
        name: String,
    },
    /// Deletes a named study that is finished, paused or importing, with its weights and records.
    DeleteStudy {
        name: String,
        id: TimelineId,
    },
    /// Replaces the study's sites. If `sites` is absent, every site of the cluster takes part.
    SetStudySites {
        sites: Option<BTreeSet<String>>,
    },
    /// Replaces the accounts with the role `study_operator` that can operate the study.
    SetStudyOperators {
        operators: BTreeSet<String>,
    },
}

impl AdminAction {
    /// Returns false for an action on one study, which that study's log records.
    pub fn is_cluster_wide(&self) -> bool {
        matches!(
            self,
            Self::AddAccounts { .. }
                | Self::SetAccountState { .. }
                | Self::RotateToken { .. }
                | Self::AddNode { .. }
                | Self::DrainNode { .. }
                | Self::RemoveNode { .. }
                | Self::ConfirmRestore
                | Self::CreateStudy { .. }
                | Self::DeleteStudy { .. }
        )
    }

    /// Returns false for an action on the rounds or the nodes of one incarnation of the cluster.
    pub fn outlasts_restore(&self) -> bool {
        match self {
            Self::UpdateSettings { .. }
            | Self::PinVersion { .. }
            | Self::UnpinVersion { .. }
            | Self::RevertModel { .. }
            | Self::AddAccounts { .. }
            | Self::SetAccountState { .. }
            | Self::RotateToken { .. }
            | Self::FinishStudy
            | Self::CreateStudy { .. }
            | Self::DeleteStudy { .. }
            | Self::PublishPackage { .. }
            | Self::SetStudySites { .. }
            | Self::SetStudyOperators { .. }
            | Self::ResumeRounds => true,
            Self::CloseRound { .. }
            | Self::PauseRounds
            | Self::ConfirmRestore
            | Self::AddNode { .. }
            | Self::DrainNode { .. }
            | Self::RemoveNode { .. } => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ActionRequest {
    /// Chosen at random by the client. A retry with the same id returns the first result.
    pub request_id: u64,
    pub action: AdminAction,
    /// The action fails with `conflict` unless these are the current settings.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expected_settings: Option<Box<Settings>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ActionRecord {
    pub request_id: u64,
    pub operator: String,
    pub time_ms: u64,
    pub action: AdminAction,
    /// The version that a close, a finish or a revert publishes.
    pub version: Option<Version>,
}

/// The receipts for the highest base versions of a range.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReceiptPage {
    pub receipts: Vec<Receipt>,
    /// The `to_version` of the request for the rest of the range; absent on the last page.
    pub next_to_version: Option<Version>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum ReceiptList {
    Unpaged(Vec<Receipt>),
    Page(ReceiptPage),
}
