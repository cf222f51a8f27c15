//! The requests that a program may make. Whatever is not listed here is refused.

use moefed_protocol::api::{FEATURE_LEVEL_HEADER, LOG_INDEX_HEADER, RESTORED_VERSION_HEADER};
use moefed_protocol::schedule::{FAILOVER_COUNT_HEADER, LATENESS_HEADER};
use moefed_protocol::{Hash, SubmissionId};

/// The headers that are forwarded. Each has an integer.
pub(super) const FORWARDED_HEADERS: [&str; 5] =
    [FAILOVER_COUNT_HEADER, FEATURE_LEVEL_HEADER, LATENESS_HEADER, LOG_INDEX_HEADER, RESTORED_VERSION_HEADER];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Route {
    Round,
    /// The first request of a round's sync.
    LatestVersion,
    Weights,
    /// Any other request without a body that is about no submission.
    Read,
    LinkTest,
    Begin,
    Chunk(SubmissionId),
    /// With its nonce.
    EarlyChunk(u64),
    /// A commit or a lookup.
    SubmissionState(SubmissionId),
    Metrics,
    Fit,
}

/// `path` has no study prefix and no query. Every variable segment is a number or a hash, so no server or proxy can read
/// it as another path.
pub(super) fn find_route(method: &str, path: &str) -> Option<Route> {
    let is_number = |segment: &str| segment.parse::<u64>().is_ok();
    let segments = Vec::from_iter(path.strip_prefix("/v1/")?.split('/'));
    Some(match (method, &segments[..]) {
        ("GET", ["round"]) => Route::Round,
        ("GET", ["versions", "latest"]) => Route::LatestVersion,
        ("GET", ["versions", version]) | ("POST", ["versions", version, "hold"]) if is_number(version) => Route::Read,
        ("GET", ["weights", stripe, hash]) if is_number(stripe) && hash.parse::<Hash>().is_ok() => Route::Weights,
        ("GET", ["cluster" | "evaluations" | "liveness" | "model" | "receipts"]) => Route::Read,
        ("POST", ["link-test"]) => Route::LinkTest,
        ("POST", ["submissions"]) => Route::Begin,
        ("PUT", ["submissions", id, "chunks", stripe]) if is_number(stripe) => Route::Chunk(id.parse().ok()?),
        ("PUT", ["early-chunks", nonce, stripe]) if is_number(stripe) => Route::EarlyChunk(nonce.parse().ok()?),
        ("GET", ["submissions", id]) | ("POST", ["submissions", id, "commit"]) => {
            Route::SubmissionState(id.parse().ok()?)
        }
        ("POST", ["evaluations"]) => Route::Metrics,
        ("PUT", ["fit"]) => Route::Fit,
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_routes_of_a_training_round_are_found() {
        let id = SubmissionId(Hash::compute(b""));
        assert_eq!(find_route("PUT", &format!("/v1/submissions/{id}/chunks/3")), Some(Route::Chunk(id)));
        assert_eq!(find_route("POST", "/v1/versions/7/hold"), Some(Route::Read));
        for (method, path) in [
            ("PUT", "/v1/site-state"),
            ("PUT", "/v1/privacy"),
            ("POST", "/v1/actions"),
            ("GET", "/v1/studies"),
            ("GET", "/v1/studies/other/round"),
            ("POST", "/v1/round"),
            ("GET", "/v1/round/"),
            ("GET", "/v1/versions/.."),
            ("GET", "/v1/weights/3/%2e%2e"),
            ("PUT", &format!("/v1/weights/3/{id}")),
            ("GET", "/metrics"),
        ] {
            assert_eq!(find_route(method, path), None, "{method} {path}");
        }
    }
}
