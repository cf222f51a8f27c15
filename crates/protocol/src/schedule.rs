//! How a cluster without spare capacity shapes its load. A site that ignores it is not refused.

use std::time::Duration;

use humantime_serde::re::humantime;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::duration::parse_duration;
use crate::{Version, quote_excerpt};

/// Request header of a begin: by how many milliseconds the upload will miss its round's deadline, even at the site's
/// best link rate. The close then does not wait for it. It is absent if the site expects to be on time, or cannot tell.
pub const LATENESS_HEADER: &str = "moefed-lateness-ms";
/// Request header of a begin, a chunk and a commit: how many requests the site has repeated since it learned of the latest
/// version. If it is 0, the close does not wait for the site on account of a node that is down.
pub const FAILOVER_COUNT_HEADER: &str = "moefed-failover-count";
/// Response header: present while the cluster delays requests, so that a site does not take that for its link's rate.
pub const CONGESTED_HEADER: &str = "moefed-congested";
/// Response header: present while most nodes delay requests, so that repeating one on another node would gain nothing.
pub const OVERLOADED_HEADER: &str = "moefed-overloaded";
/// Response header: present while uploads hold over half of the node's memory for them. A site then keeps few chunks in
/// flight, because a refused one is sent twice.
pub const LOW_MEMORY_HEADER: &str = "moefed-low-memory";

/// Written as `auto` or as a duration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum MaxCloseDelay {
    HalfPeriod,
    Fixed { duration: Duration },
}

impl From<MaxCloseDelay> for String {
    fn from(delay: MaxCloseDelay) -> Self {
        match delay {
            MaxCloseDelay::HalfPeriod => "auto".into(),
            MaxCloseDelay::Fixed { duration } => humantime::format_duration(duration).to_string(),
        }
    }
}

impl TryFrom<String> for MaxCloseDelay {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.as_str() {
            "auto" => Ok(Self::HalfPeriod),
            _ => parse_duration(&text).map(|duration| Self::Fixed { duration }).map_err(|error| {
                format!("max_close_delay is {}, expected auto or a duration: {error}", quote_excerpt(&text))
            }),
        }
    }
}

/// What the cluster asks of the calling site in the open round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct UploadSchedule {
    /// At the rate of the site's own link, its upload should end at least this long before the deadline.
    pub finish_before_deadline_ms: u64,
    /// The limit on the encoded bytes of the site's submission. The gate and one expert are always allowed.
    pub max_upload_bytes: Option<u64>,
}

/// The load of the last round that closed at its deadline, and the plan that follows from it. Bytes are encoded uploads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct LoadStatus {
    pub round: Version,
    pub upload_bytes: u64,
    /// What the sites last sent without `max_upload_bytes`.
    pub offered_bytes: u64,
    /// What the cluster can take in a round. It is a lower bound unless `is_saturated`.
    pub capacity_bytes: u64,
    /// For part of the round, the sites sent faster than the cluster stored.
    pub is_saturated: bool,
    /// `capacity_bytes / offered_bytes - 1`.
    pub headroom: f64,
    /// The further nodes of the present kind that `offered_bytes` needs.
    pub additional_node_count: usize,
    /// How long after its deadline the round closed.
    pub close_delay_ms: u64,
    /// The ends of the next uploads are spread over this time before the deadline.
    pub upload_window_ms: u64,
    /// The limit on each site's next submission.
    pub max_upload_bytes: Option<u64>,
}
