//! The error that every endpoint returns, as a JSON body.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Quotes the first 80 characters of `text` for an error message. `{:.80?}` does not truncate a string.
pub fn quote_excerpt(text: &str) -> String {
    const MAX_CHARACTER_COUNT: usize = 80;
    match text.char_indices().nth(MAX_CHARACTER_COUNT) {
        Some((offset, _)) => format!("{:?}...", &text[..offset]),
        None => format!("{text:?}"),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidInput,
    /// The token is missing, unknown or revoked.
    Unauthenticated,
    /// The account lacks the role, or is suspended.
    Forbidden,
    /// Also returned for another site's submission.
    NotFound,
    /// The request is valid but the cluster's state refuses it, such as closing an empty round.
    Conflict,
    /// Retention has released the version or the chunks.
    Released,
    TooLarge,
    Overloaded,
    /// A quorum or a majority of replicas did not answer.
    Unavailable,
    DiskFull,
}

impl ErrorCode {
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::InvalidInput => 400,
            Self::Unauthenticated => 401,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::Conflict => 409,
            Self::Released => 410,
            Self::TooLarge => 413,
            Self::Overloaded => 429,
            Self::Unavailable => 503,
            Self::DiskFull => 507,
        }
    }

    pub fn is_retryable(self) -> bool {
        matches!(self, Self::Overloaded | Self::Unavailable | Self::DiskFull)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
    /// The delay after which a retry is likely to succeed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), retry_after_ms: None }
    }

    pub fn invalid_input(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::InvalidInput, message)
    }

    pub fn unavailable(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::Unavailable, message)
    }

    pub fn with_retry_after_ms(self, retry_after_ms: u64) -> Self {
        Self { retry_after_ms: Some(retry_after_ms), ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn excerpt_is_escaped_and_ends_at_a_character_boundary() {
        assert_eq!(quote_excerpt("a\nb"), r#""a\nb""#);
        assert_eq!(quote_excerpt(&"é".repeat(100_000)), format!("\"{}\"...", "é".repeat(80)));
    }

    #[test]
    fn error_for_an_oversized_name_is_short() {
        let error = crate::limits::validate_name("site", &"x".repeat(100_000)).unwrap_err();
        assert!(error.message.len() < 300, "the message has {} bytes", error.message.len());
    }
}
