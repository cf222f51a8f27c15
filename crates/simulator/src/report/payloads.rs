//! The payload bytes that were sent more than once, and those that crossed zones.

use serde::Serialize;

use super::divide_or_zero;
use crate::history::{History, PayloadBytes, SiteEvent};

#[derive(Clone, Copy, Debug, Serialize)]
pub struct CrossZoneBytes {
    /// Includes all traffic between nodes.
    pub per_uploaded_byte: f64,
    /// The part of `per_uploaded_byte` that sites sent.
    pub from_sites_per_uploaded_byte: f64,
    pub per_downloaded_byte: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct PayloadReport {
    /// The bytes of all attempts beyond those of each chunk once, over the latter.
    pub repeated_upload_fraction: f64,
    pub repeated_download_fraction: f64,
    pub cross_zone_bytes: Option<CrossZoneBytes>,
}

impl PayloadReport {
    pub(super) fn compute(history: &History) -> Self {
        let iterate_events = || history.submissions.values().flat_map(|submission| &submission.events);
        let sum_payloads = |get_bytes: fn(&PayloadBytes) -> u64| {
            let get_event_bytes = |event: &SiteEvent| match event {
                SiteEvent::Transferred { payloads, .. } => get_bytes(payloads),
                _ => 0,
            };
            iterate_events().map(get_event_bytes).sum::<u64>() as f64
        };
        let (mut uploaded_bytes, mut downloaded_bytes) = (0.0, 0.0);
        for submission in history.submissions.values() {
            uploaded_bytes += submission.iterate_preparations().last().map_or(0, |it| it.encoded_bytes) as f64;
            downloaded_bytes += submission.iterate_syncs().map(|sync| sync.downloaded_bytes).sum::<u64>() as f64;
            downloaded_bytes += submission.find_background_download().map_or(0, |it| it.downloaded_bytes) as f64;
        }
        let compute_excess = |total_bytes, bytes| (divide_or_zero(total_bytes, bytes) - 1.0).max(0.0);
        let remote_chunk_bytes = sum_payloads(|it| it.remote_chunk_bytes);
        Self {
            repeated_upload_fraction: compute_excess(sum_payloads(|it| it.chunk_bytes), uploaded_bytes),
            repeated_download_fraction: compute_excess(sum_payloads(|it| it.weights_bytes), downloaded_bytes),
            cross_zone_bytes: history.cross_zone_peer_bytes.map(|peer_bytes| CrossZoneBytes {
                per_uploaded_byte: divide_or_zero(remote_chunk_bytes + peer_bytes as f64, uploaded_bytes),
                from_sites_per_uploaded_byte: divide_or_zero(remote_chunk_bytes, uploaded_bytes),
                per_downloaded_byte: divide_or_zero(sum_payloads(|it| it.remote_weights_bytes), downloaded_bytes),
            }),
        }
    }
}
