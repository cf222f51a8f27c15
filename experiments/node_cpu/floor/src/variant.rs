//! The options of one measurement. journal/cpu-floor.md has the effect of each.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Error, Result, bail, ensure};
use serde::{Deserialize, Serialize};

/// Parsed from a comma-separated list of the option names below.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Variant {
    /// `event`: none, and the loop wakes at every event. `20ms`: it runs once in that interval.
    pub poll_interval: Option<Duration>,
    /// `huge`: the nodes' heaps, with their sums and weights, use transparent huge pages.
    pub use_huge_pages: bool,
    /// `rustls`: the nodes use the record layer of rustls, with its copies and allocations, and not [`crate::records`].
    pub use_rustls_records: bool,
    /// `lowat`: SO_RCVLOWAT delays a socket's event until the frame in progress is complete.
    pub use_low_watermark: bool,
    /// `recycle`: each round overwrites allocated blocks, like a recycled segment, so a sync has no metadata to write.
    pub recycle_segments: bool,
    /// `unthrottled`: the sites' links have no rate limit.
    pub is_unthrottled: bool,
}

impl FromStr for Variant {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut variant = Self::default();
        for option in text.split(',') {
            match (option, option.strip_suffix("ms").map(str::parse)) {
                ("event", _) => variant.poll_interval = None,
                (_, Some(Ok(milliseconds))) => variant.poll_interval = Some(Duration::from_millis(milliseconds)),
                ("huge", _) => variant.use_huge_pages = true,
                ("rustls", _) => variant.use_rustls_records = true,
                ("lowat", _) => variant.use_low_watermark = true,
                ("recycle", _) => variant.recycle_segments = true,
                ("unthrottled", _) => variant.is_unthrottled = true,
                _ => bail!("option {option:?} is not event, <N>ms, huge, rustls, lowat, recycle or unthrottled"),
            }
        }
        ensure!(!(variant.use_low_watermark && variant.use_rustls_records), "options lowat and rustls conflict");
        Ok(variant)
    }
}
