//! An [`ApiError`] as an HTTP response.

use axum::Json;
use axum::response::{IntoResponse, Response};
use http::{HeaderValue, StatusCode, header};
use moefed_protocol::{ApiError, ErrorCode};

pub(crate) struct HttpError(pub(super) ApiError);

pub(super) type HttpResult<T> = Result<T, HttpError>;

impl From<ApiError> for HttpError {
    fn from(error: ApiError) -> Self {
        Self(error)
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.code.get_http_status()).expect("every error code has a valid status");
        let mut response = (status, Json(&self.0)).into_response();
        if let Some(retry_after_ms) = self.0.retry_after_ms {
            response.headers_mut().insert(header::RETRY_AFTER, retry_after_ms.div_ceil(1000).into());
        }
        if self.0.code == ErrorCode::Unauthenticated {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response.extensions_mut().insert(self.0);
        response
    }
}
