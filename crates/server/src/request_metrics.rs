//! The counters of requests, which are updated as those end.

use std::time::Duration;

use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct RouteLabels {
    route: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct ResponseLabels {
    route: String,
    status: u16,
}

pub(crate) type SingleLabel = [(&'static str, String); 1];

pub(crate) struct RequestMetrics {
    responses: Family<ResponseLabels, Counter>,
    durations: Family<RouteLabels, Histogram, fn() -> Histogram>,
    verdicts: Family<SingleLabel, Counter>,
}

impl Default for RequestMetrics {
    fn default() -> Self {
        let durations =
            Family::<_, _, fn() -> _>::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 4.0, 9)));
        Self { responses: Family::default(), durations, verdicts: Family::default() }
    }
}

impl RequestMetrics {
    /// `route` is a route's pattern, so that the number of series is bounded.
    pub fn record_response(&self, route: &str, status: u16, duration: Duration) {
        self.responses.get_or_create(&ResponseLabels { route: route.to_owned(), status }).inc();
        self.durations.get_or_create(&RouteLabels { route: route.to_owned() }).observe(duration.as_secs_f64());
    }

    pub fn record_verdict(&self, verdict: moefed_protocol::Verdict) {
        self.verdicts.get_or_create(&[("verdict", format!("{verdict:?}").to_lowercase())]).inc();
    }

    pub fn register_families(&self, registry: &mut Registry) {
        registry.register("http_responses", "API responses", self.responses.clone());
        registry.register("http_request_duration_seconds", "Time until an API response", self.durations.clone());
        registry.register("verdicts", "Verdicts on submissions that this node proposed", self.verdicts.clone());
    }
}
