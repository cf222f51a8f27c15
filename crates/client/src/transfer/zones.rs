//! Which zones are farther from the site than the nearest, by the least latency of any response from their nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use moefed_protocol::api::DISTANCE_TOLERANCE;

#[derive(Default)]
pub(crate) struct ZoneRoundTrips(BTreeMap<Arc<str>, Duration>);

impl ZoneRoundTrips {
    pub fn record_latency(&mut self, zone: &Arc<str>, latency: Duration) {
        let round_trip = self.0.entry(zone.clone()).or_insert(latency);
        *round_trip = latency.min(*round_trip);
    }

    /// Returns 0 for the nearest zones, which share the load, and a higher rank for each further tolerance. All zones are measured at once, so
    /// one without a sample is the farthest.
    pub fn get_distance_rank(&self, zone: &str) -> u32 {
        let Some(nearest) = self.0.values().copied().min() else { return 0 };
        let tolerance = DISTANCE_TOLERANCE.max(nearest / 4);
        self.0.get(zone).map_or(u32::MAX, |round_trip| (*round_trip - nearest).div_duration_f64(tolerance) as u32)
    }
}
