//! Timelines, and the test of whether a model contains a submission.
//!
//! A creation, a study and a restore each begin a timeline: a sequence of versions that are published one after another.
//! A restore's parent is the timeline of its backup, up to the backup's version. The other two have no parent.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Receipt, Version};

/// 16 hexadecimal digits in every format. Below feature level 5, a timeline's id is its initial version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String, pattern = "^[0-9a-f]{16}$")]
pub struct TimelineId(u64);

impl TimelineId {
    /// The highest bit is set, so the result differs from every id that is a version.
    pub fn from_random_bits(bits: u64) -> Self {
        Self(bits | 1 << 63)
    }

    pub fn is_random(self) -> bool {
        self == Self::from_random_bits(self.0)
    }
}

impl fmt::Display for TimelineId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for TimelineId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

impl From<TimelineId> for String {
    fn from(id: TimelineId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for TimelineId {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Timeline {
    pub id: TimelineId,
    /// The version of the imported or restored weights.
    pub initial_version: Version,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Ancestor {
    pub timeline: Timeline,
    /// The version of the backup that its child was restored from. Its later rounds are not in the model.
    pub last_version: Version,
}

/// The timelines of one study that have led to its current model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Ancestry {
    pub current: Timeline,
    /// Oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ancestors: Vec<Ancestor>,
}

impl Ancestry {
    /// `restores` has the backup's version and `random_ids` the id of each timeline, both by its initial version.
    pub fn new(
        first_version: Version,
        restores: &BTreeMap<Version, Version>,
        random_ids: &BTreeMap<Version, TimelineId>,
    ) -> Self {
        let create_timeline = |initial_version: Version| Timeline {
            id: random_ids.get(&initial_version).copied().unwrap_or(TimelineId(initial_version.0)),
            initial_version,
        };
        let mut current = create_timeline(first_version);
        let ancestors = restores.range(first_version.get_next()..).map(|(&initial_version, &last_version)| Ancestor {
            timeline: std::mem::replace(&mut current, create_timeline(initial_version)),
            last_version,
        });
        Self { ancestors: ancestors.collect(), current }
    }

    /// Returns the timeline that began the study. Its id identifies the study.
    pub fn get_root(&self) -> Timeline {
        self.ancestors.first().map_or(self.current, |ancestor| ancestor.timeline)
    }

    /// Yields the ancestors, oldest first, and then the current timeline.
    pub fn iterate_timelines(&self) -> impl DoubleEndedIterator<Item = Timeline> {
        self.ancestors.iter().map(|ancestor| ancestor.timeline).chain([self.current])
    }

    /// Returns the timeline that accepted submissions on `base_version`.
    pub fn find_timeline(&self, base_version: Version) -> Option<TimelineId> {
        self.iterate_timelines().rfind(|timeline| timeline.initial_version <= base_version).map(|timeline| timeline.id)
    }

    /// Returns whether one of these timelines issued `receipt`, and has kept the round that the receipt names.
    pub fn has_receipt(&self, receipt: &Receipt) -> bool {
        let Some(id) = receipt.timeline.or_else(|| self.find_timeline(receipt.base_version)) else { return false };
        let keeps_round =
            |ancestor: &Ancestor| ancestor.timeline.id == id && receipt.round <= Some(ancestor.last_version);
        (id == self.current.id || self.ancestors.iter().any(keeps_round))
            && receipt.original.iter().all(|original| self.has_receipt(original))
    }
}

/// Returns whether a round of the model with `ancestry` counts the submission of `receipt`, or its original if it is a
/// duplicate. That round may still be open, and a revert may have followed it.
pub fn is_in_model(receipt: &Receipt, ancestry: &Ancestry) -> bool {
    receipt.get_counted_round().is_some() && ancestry.has_receipt(receipt)
}

/// A restored cluster that serves only `operator`, until that account has confirmed the restore.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnconfirmedRestore {
    pub operator: String,
    pub backup_created_at_ms: u64,
}
