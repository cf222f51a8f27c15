//! The answers to a synthetic run's writes, none of which reaches the cluster.

use bytes::Bytes;
use http::{Request, Response};
use moefed_platform::{Transport, TransportError};
use moefed_protocol::api::SubmissionState;
use moefed_protocol::evaluation::{ReportResponse, ReportStatus};
use moefed_protocol::privacy::MergedNoise;
use moefed_protocol::{ApiError, ErrorCode, Manifest, Receipt, Verdict};

use super::create_json_response;
use super::releases::Release;
use super::routes::Route;

/// The transport of the temporary budgets, whose only request is for a witness.
pub(super) struct SyntheticWitness;

#[async_trait::async_trait]
impl Transport for SyntheticWitness {
    async fn send(&self, _request: Request<Bytes>) -> Result<Response<Bytes>, TransportError> {
        Ok(create_json_response(200, &MergedNoise::default()))
    }
}

/// Returns `None` for a request that the cluster answers.
pub(super) fn answer_write(route: Route, release: &Release) -> Option<Response<Bytes>> {
    Some(match (route, release) {
        (Route::Round | Route::LatestVersion | Route::Weights | Route::Read | Route::LinkTest, _) => return None,
        (_, Release::Submission(manifest)) => {
            let receipt = create_receipt(manifest);
            create_json_response(200, &SubmissionState::Decided { receipt, lost_stripes: Vec::new() })
        }
        (Route::Metrics, _) => {
            create_json_response(200, &ReportResponse { status: ReportStatus::Accepted, min_sequence: None })
        }
        (Route::Chunk(_) | Route::EarlyChunk(_) | Route::Fit, _) => create_json_response(200, &()),
        // The client then begins again.
        (Route::Begin | Route::SubmissionState(_), _) => {
            create_json_response(404, &ApiError::new(ErrorCode::NotFound, "a synthetic submission is not stored"))
        }
    })
}

fn create_receipt(manifest: &Manifest) -> Receipt {
    Receipt {
        status: Verdict::Accepted,
        submission_id: manifest.compute_id(),
        site: manifest.site.clone(),
        base_version: manifest.base_version,
        round: Some(manifest.base_version.get_next()),
        reason: None,
        original: None,
        outlier: None,
        encoding: manifest.encoding,
        max_epsilon: manifest.get_noise().map(|noise| noise.max_epsilon),
        timeline: None,
        package_hash: manifest.package_hash,
    }
}
