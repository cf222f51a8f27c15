//! Single requests to one node's API, without the client's checks and retries.

use bytes::Bytes;
use moefed_protocol::api::SubmissionState;
use moefed_protocol::*;
use moefed_test_cluster::{CLUSTER_ID, Reply, TestCluster, TestNode, create_values};

#[track_caller]
pub fn assert_error<T: std::fmt::Debug>(reply: Reply<T>, code: ErrorCode, expected_text: &str) {
    let error = reply.unwrap_err();
    assert!(error.code == code && error.message.contains(expected_text), "unexpected {error:?}");
}

/// A manifest with its chunks.
#[derive(Clone)]
pub struct RawSubmission {
    pub manifest: Manifest,
    pub chunks: Vec<Bytes>,
}

impl RawSubmission {
    pub fn new(cluster: &TestCluster, site_index: usize, base_version: u64, experts: &[u32]) -> Self {
        let tokens = TokenCounts(experts.iter().map(|expert| (ExpertIndex(*expert), 5)).collect());
        let stripes = cluster.layout.list_submission_stripes(tokens.iterate_experts());
        let manifest = Manifest {
            cluster_id: CLUSTER_ID.into(),
            site: format!("site-{site_index}"),
            base_version: Version(base_version),
            tokens,
            chunks: stripes
                .iter()
                .map(|stripe| ChunkInfo { stripe: *stripe, hash: Hash::default(), length: 0 })
                .collect(),
            nonce: cluster.simulation.generate_random_u64(),
            encoding: None,
            privacy: None,
            unused_tensors: Default::default(),
            training_config_hash: None,
            package_hash: None,
        };
        let mut submission = Self { manifest, chunks: vec![Bytes::new(); stripes.len()] };
        for (index, stripe) in stripes.into_iter().enumerate() {
            submission
                .set_deltas(index, &create_values(site_index as u64, stripe, cluster.options.parameter_count as usize));
        }
        submission
    }

    pub fn set_deltas(&mut self, index: usize, deltas: &[f32]) {
        self.set_chunk(index, moefed_codec::encode_delta(deltas, None, Encoding::Raw).into());
    }

    pub fn set_chunk(&mut self, index: usize, chunk: Bytes) {
        let info = &mut self.manifest.chunks[index];
        (info.hash, info.length) = (Hash::compute(&chunk), chunk.len() as u32);
        self.chunks[index] = chunk;
    }

    pub async fn begin(&self, node: &TestNode) -> Reply<SubmissionState> {
        node.call_json(&self.manifest.site, "POST /v1/submissions", serde_json::to_vec(&self.manifest).unwrap()).await
    }

    pub fn format_upload_endpoint(&self, index: usize) -> String {
        format!("PUT /v1/submissions/{}/chunks/{}", self.manifest.compute_id(), self.manifest.chunks[index].stripe)
    }

    pub async fn upload_chunk(&self, node: &TestNode, index: usize) -> Reply {
        node.call(&self.manifest.site, &self.format_upload_endpoint(index), self.chunks[index].clone()).await
    }

    pub fn format_commit_endpoint(&self) -> String {
        format!(
            "POST /v1/submissions/{}/commit?base_version={}",
            self.manifest.compute_id(),
            self.manifest.base_version
        )
    }

    pub fn format_lookup_endpoint(&self) -> String {
        format!("GET /v1/submissions/{}?base_version={}", self.manifest.compute_id(), self.manifest.base_version)
    }

    pub async fn commit(&self, node: &TestNode) -> Reply<SubmissionState> {
        node.call_json(&self.manifest.site, &self.format_commit_endpoint(), ()).await
    }

    pub async fn look_up(&self, node: &TestNode) -> Reply<SubmissionState> {
        node.call_json(&self.manifest.site, &self.format_lookup_endpoint(), ()).await
    }

    pub async fn upload_chunks(&self, node: &TestNode) -> Reply<()> {
        for index in 0..self.chunks.len() {
            self.upload_chunk(node, index).await?;
        }
        Ok(())
    }

    pub async fn submit(&self, node: &TestNode) -> Reply<Receipt> {
        if let SubmissionState::Decided { receipt, .. } = self.begin(node).await? {
            return Ok(receipt);
        }
        self.upload_chunks(node).await?;
        Ok(unwrap_receipt(self.commit(node).await?))
    }
}

#[track_caller]
pub fn unwrap_receipt(state: SubmissionState) -> Receipt {
    match state {
        SubmissionState::Decided { receipt, .. } => receipt,
        pending => panic!("expected a receipt, got {pending:?}"),
    }
}
