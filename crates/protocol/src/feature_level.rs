//! Feature levels: the sets of formats and rules that a release knows. CONTRIBUTING.md says how to add to them.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "u32", try_from = "u32")]
pub enum FeatureLevel {
    /// Release 0.1.0, which reports no level.
    #[default]
    V1 = 1,
    /// Release 0.2.0.
    V2 = 2,
    /// Release 0.3.0.
    V3 = 3,
    /// Release 0.3.1.
    V4 = 4,
    /// Release 0.4.0.
    V5 = 5,
}

impl FeatureLevel {
    pub const LATEST: Self = Self::V5;

    /// Returns the highest level that this release shares with a node or client that supports `reported_level`.
    pub fn negotiate_level(reported_level: u32) -> Self {
        Self::try_from(reported_level.max(1)).unwrap_or(Self::LATEST)
    }

    /// Returns the lowest level that has this level's merge rule. A round records it, because a client refuses the
    /// record of a round whose level it does not know.
    pub fn get_merge_level(self) -> Self {
        self.min(Self::V3)
    }
}

impl From<FeatureLevel> for u32 {
    fn from(level: FeatureLevel) -> Self {
        level as Self
    }
}

impl TryFrom<u32> for FeatureLevel {
    type Error = String;

    fn try_from(number: u32) -> Result<Self, String> {
        match number {
            1 => Ok(Self::V1),
            2 => Ok(Self::V2),
            3 => Ok(Self::V3),
            4 => Ok(Self::V4),
            5 => Ok(Self::V5),
            _ => Err(format!(
                "the cluster has feature level {number}, but this release supports 1 to {}: upgrade moefed",
                Self::LATEST
            )),
        }
    }
}

impl std::fmt::Display for FeatureLevel {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        u32::from(*self).fmt(formatter)
    }
}

/// For `skip_serializing_if` on a field of a later level, so that a value without it keeps its earlier encoding.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
