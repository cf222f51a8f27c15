//! Responses whose size is proportional to the model, encoded once for all sites.

use std::sync::Arc;

use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http::header::CONTENT_TYPE;
use moefed_ledger::NoiseEstimator;
use parking_lot::Mutex;
use serde::Serialize;

#[derive(Default)]
pub(crate) struct ResponseCache {
    pub cluster: CachedJson,
    pub layout: CachedJson,
    pub noise_estimator: tokio::sync::Mutex<Option<Arc<NoiseEstimator>>>,
    pub layout_hash: std::sync::OnceLock<moefed_protocol::Hash>,
}

#[derive(Default)]
pub(crate) struct CachedJson(Mutex<Option<(u64, Bytes)>>);

impl CachedJson {
    pub fn get_or_encode<T: Serialize>(&self, revision: u64, build: impl FnOnce() -> T) -> Response {
        let mut cached = self.0.lock();
        cached.take_if(|(cached_revision, _)| *cached_revision != revision);
        let (_, body) = cached.get_or_insert_with(|| (revision, encode_json(&build())));
        create_json_response(body.clone())
    }
}

pub(crate) fn encode_json(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("wire types have a JSON form").into_boxed_slice().into()
}

/// Marks a response whose body is shared with others, or already counts against a budget.
#[derive(Clone)]
pub(crate) struct BoundedResponse;

/// The result is a [`BoundedResponse`].
pub(crate) fn create_json_response(body: Bytes) -> Response {
    ([(CONTENT_TYPE, "application/json")], axum::Extension(BoundedResponse), body).into_response()
}
