//! Exit statuses, and the mapping from errors to them.

use std::fmt::Display;
use std::io::Write;

use moefed_checkpoint::CheckpointError;
use moefed_client::ClientError;
use moefed_platform::ConfigError;
use moefed_protocol::ErrorCode;
use moefed_protocol::layout::LayoutError;
use moefed_provision::InputError;
use moefed_server::NodeError;
use serde::Serialize;

use crate::context::print_line;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ExitStatus {
    Success = 0,
    Failure = 1,
    BadInput = 2,
    Refused = 3,
    Unavailable = 4,
}

#[derive(Debug, thiserror::Error)]
#[error("{message}")]
struct CommandError {
    status: ExitStatus,
    message: String,
}

/// Returns an error that ends the process with `status`.
pub fn create_error(status: ExitStatus, message: impl Display) -> anyhow::Error {
    CommandError { status, message: message.to_string() }.into()
}

/// Like `{error:#}`, but omits a cause with which the previous message already ends.
fn describe_causes(error: &anyhow::Error) -> String {
    let causes = error.chain().skip(1).map(|cause| format!(": {cause}"));
    causes.fold(error.to_string(), |message, cause| if message.ends_with(&cause) { message } else { message + &cause })
}

/// Prints `error` to standard error and, if `is_json`, to standard output too. Returns its exit status.
pub fn report_error(error: &anyhow::Error, is_json: bool, mut stderr: impl Write) -> ExitStatus {
    let status = get_exit_status(error);
    let message = describe_causes(error);
    let message = message.trim_start_matches("error: ").trim_end();
    let _ = stderr.write_all(format!("error: {message}\n").as_bytes());
    if is_json {
        // The message is already on standard error, so a failed write loses nothing.
        let _ = print_line(&serde_json::json!({"error": message, "kind": status}).to_string());
    }
    status
}

pub fn get_exit_status(error: &anyhow::Error) -> ExitStatus {
    error.chain().find_map(classify_error).unwrap_or(ExitStatus::Failure)
}

fn classify_error(error: &(dyn std::error::Error + 'static)) -> Option<ExitStatus> {
    if let Some(error) = error.downcast_ref::<CommandError>() {
        return Some(error.status);
    }
    if let Some(error) = error.downcast_ref::<ClientError>() {
        return match (error, error.get_api_code()) {
            (ClientError::InvalidInput(_), _) | (_, Some(ErrorCode::InvalidInput | ErrorCode::TooLarge)) => {
                Some(ExitStatus::BadInput)
            }
            (ClientError::Unavailable { .. }, _) => Some(ExitStatus::Unavailable),
            (ClientError::StudyFinished(_) | ClientError::StudyReplaced(_), _) => Some(ExitStatus::Refused),
            (_, code) => code.map(|_| ExitStatus::Refused),
        };
    }
    let is_bad_input = error.is::<ConfigError>()
        || error.is::<InputError>()
        || matches!(error.downcast_ref(), Some(moefed_package::PackageError::Invalid(_)))
        || error.is::<LayoutError>()
        || matches!(error.downcast_ref(), Some(NodeError::InvalidConfig(_)))
        || error.downcast_ref().is_some_and(CheckpointError::is_bad_input);
    is_bad_input.then_some(ExitStatus::BadInput)
}
