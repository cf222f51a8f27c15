//! Studies: their names, members and ids, and the requests that list and create them.
//!
//! `/v1/studies/{name}/PATH` is `/v1/PATH` of that study. A path without the prefix means the default study.
//!
//! | Request | Role | Response |
//! |---|---|---|
//! | `GET /v1/studies` | any | a [`StudyInfo`] for each study that the caller may read |
//! | `POST /v1/studies` with a [`NewStudy`] | operator | its [`StudyInfo`]; idempotent until the study publishes a version |

use std::borrow::Cow;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::backup::Restore;
use crate::layout::LayoutSpec;
use crate::limits::MAX_STRIPE_COUNT;
use crate::{Hash, ModelLayout, Settings, StripeIndex, StudyIndex, TimelineId, Version};

pub const DEFAULT_STUDY_NAME: &str = "default";
/// Request header: the [`StudyInfo::id`] that the request is meant for. A later study with the same name refuses it.
pub const STUDY_ID_HEADER: &str = "moefed-study-id";
/// The studies that exist at once, including the default one. Each costs the ledger leader its own heartbeats.
pub const MAX_STUDY_COUNT: usize = 32;

const STRIPE_BIT_COUNT: u32 = MAX_STRIPE_COUNT.ilog2();

impl StudyIndex {
    pub const DEFAULT: Self = Self(0);
    /// An index is never used again, so a cluster can create this many studies between two restores.
    pub const MAX: Self = Self((u32::MAX >> STRIPE_BIT_COUNT) as u16);

    /// Returns an index of `stripe` that no stripe of another study has, whatever the value of `stripe`.
    pub fn qualify_stripe(self, stripe: StripeIndex) -> StripeIndex {
        StripeIndex(u32::from(self.0) << STRIPE_BIT_COUNT | stripe.0 & (MAX_STRIPE_COUNT as u32 - 1))
    }

    /// The inverse of [`Self::qualify_stripe`].
    pub fn split_stripe(stripe: StripeIndex) -> (Self, StripeIndex) {
        (Self((stripe.0 >> STRIPE_BIT_COUNT) as u16), StripeIndex(stripe.0 & (MAX_STRIPE_COUNT as u32 - 1)))
    }
}

fn find_explicit_name(study: Option<&str>) -> Option<&str> {
    study.filter(|name| *name != DEFAULT_STUDY_NAME)
}

/// Returns the form of `path`, which begins with `/v1/`, that addresses `study`.
pub fn format_study_path<'a>(study: Option<&str>, path: &'a str) -> Cow<'a, str> {
    match find_explicit_name(study).zip(path.strip_prefix("/v1/")) {
        Some((name, suffix)) => format!("/v1/studies/{name}/{suffix}").into(),
        None => path.into(),
    }
}

/// The inverse of [`format_study_path`]. Returns `None` for a path without the prefix.
pub fn parse_study_path(path: &str) -> Option<(&str, String)> {
    let (name, suffix) = path.strip_prefix("/v1/studies/")?.split_once('/')?;
    Some((name, format!("/v1/{suffix}")))
}

/// Returns the `cluster_id` of a manifest for `study`, whose root timeline is `root_id`. No other study accepts it.
pub fn format_study_id(cluster_id: &str, study: Option<&str>, root_id: TimelineId) -> String {
    find_explicit_name(study).map_or_else(|| cluster_id.into(), |name| format!("{cluster_id}/{name}/{root_id}"))
}

/// The accounts that can use a study, apart from the cluster's operators and auditors.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StudyMembers {
    /// If absent, every site of the cluster takes part, including those that are added later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sites: Option<BTreeSet<String>>,
    /// Accounts with the role `study_operator`. The default study has none.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub operators: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StudyState {
    /// Its model or its backup is being uploaded.
    Importing,
    Open,
    Paused,
    Finished,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StudyInfo {
    pub name: String,
    /// The id of its root timeline. A restore keeps it, and a later study with the same name has another.
    pub id: TimelineId,
    pub state: StudyState,
    pub version: Version,
    /// A site is not told the other members.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub members: Option<StudyMembers>,
}

/// A further study on a running cluster. Its weights are imported and it is opened like the default study.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NewStudy {
    pub name: String,
    #[serde(default)]
    pub members: StudyMembers,
    pub source: StudySource,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(clippy::large_enum_variant, reason = "a value lives for one request")]
pub enum StudySource {
    Model {
        #[schema(value_type = LayoutSpec)]
        layout: ModelLayout,
        stripe_hashes: Vec<Hash>,
        #[serde(deserialize_with = "Settings::deserialize_strictly")]
        settings: Settings,
    },
    /// The study keeps the cluster's nodes and accounts, so those of the restore are ignored.
    Backup { restore: Restore },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stripes_of_different_studies_differ_and_those_of_the_default_study_are_unchanged() {
        let last_stripe = StripeIndex(MAX_STRIPE_COUNT as u32 - 1);
        assert_eq!(StudyIndex::DEFAULT.qualify_stripe(last_stripe), last_stripe);
        assert_eq!(StudyIndex::MAX.qualify_stripe(last_stripe), StripeIndex(u32::MAX));
        for study in [StudyIndex::DEFAULT, StudyIndex(1), StudyIndex::MAX] {
            assert_eq!(StudyIndex::split_stripe(study.qualify_stripe(StripeIndex(7))), (study, StripeIndex(7)));
            assert_eq!(StudyIndex::split_stripe(study.qualify_stripe(StripeIndex(u32::MAX))).0, study);
        }
    }

    #[test]
    fn path_has_a_prefix_only_for_a_named_study() {
        assert_eq!(format_study_path(None, "/v1/round"), "/v1/round");
        assert_eq!(format_study_path(Some(DEFAULT_STUDY_NAME), "/v1/round"), "/v1/round");
        let path = format_study_path(Some("sepsis"), "/v1/versions/3?experts=1");
        assert_eq!(parse_study_path(&path), Some(("sepsis", "/v1/versions/3?experts=1".into())));
        assert_eq!(parse_study_path("/v1/studies"), None);
    }
}
