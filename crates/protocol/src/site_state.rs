//! What a site's agent reports of itself, and what the operator sees of every site.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Hash;

pub const MAX_LOG_BYTES: usize = 8 << 10;

/// The end of a program's output: at most [`MAX_LOG_BYTES`] of text, without control characters but tab and newline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(from = "String")]
pub struct LogText(String);

impl LogText {
    pub fn from_output(output: &[u8]) -> Self {
        let text = String::from_utf8_lossy(&output[output.len().saturating_sub(MAX_LOG_BYTES)..]);
        let text = text.replace(|character: char| character.is_control() && !"\t\n".contains(character), "\u{fffd}");
        Self(text[text.ceil_char_boundary(text.len().saturating_sub(MAX_LOG_BYTES))..].into())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<String> for LogText {
    fn from(text: String) -> Self {
        Self::from_output(text.as_bytes())
    }
}

/// What an agent passes to its client. Only the failures that precede any access to a data set have a text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AgentState {
    AwaitingApproval,
    Installing,
    Ready,
    /// The budget, the approval's `max_epsilon` or the floors let nothing leave the site.
    Withheld,
    InstallationFailed(LogText),
    SyntheticRunFailed(LogText),
    /// The package failed while it had access to the data set.
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SiteState {
    NeverConnected,
    AwaitingApproval,
    Installing,
    Ready,
    Withheld,
    Failed,
    Silent,
}

impl SiteState {
    pub const ALL: [Self; 7] = [
        Self::NeverConnected,
        Self::AwaitingApproval,
        Self::Installing,
        Self::Ready,
        Self::Withheld,
        Self::Failed,
        Self::Silent,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::NeverConnected => "never_connected",
            Self::AwaitingApproval => "awaiting_approval",
            Self::Installing => "installing",
            Self::Ready => "ready",
            Self::Withheld => "withheld",
            Self::Failed => "failed",
            Self::Silent => "silent",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LogSource {
    Installation,
    SyntheticRun,
    /// The hospital released the output of a run on its data set.
    Released,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SiteLog {
    pub source: LogSource,
    pub text: LogText,
}

/// The body of an agent's heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AgentReport {
    /// Neither `never_connected` nor `silent`, which only the cluster can observe.
    pub state: SiteState,
    pub package_hash: Option<Hash>,
    /// Only with the state `failed`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log: Option<SiteLog>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SiteInfo {
    pub name: String,
    pub state: SiteState,
    /// In RFC 3339. It is null if no node remembers a request of the site.
    pub last_contact: Option<String>,
    /// Whether an agent reported the state. Otherwise the cluster derived it from the site's requests.
    pub has_agent: bool,
    /// The package that the agent last reported on.
    pub package_hash: Option<Hash>,
    /// Whether that report had a [`SiteLog`].
    pub has_log: bool,
}

/// The study's active sites, sorted by name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SiteList {
    pub sites: Vec<SiteInfo>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_text_is_bounded_and_has_no_control_characters() {
        assert_eq!(
            LogText::from_output(b"a\x1b[2J\r\n\tb\xff\xc2\x9b").as_str(),
            "a\u{fffd}[2J\u{fffd}\n\tb\u{fffd}\u{fffd}"
        );
        let log = LogText::from_output(&[&[0xff; 3 * MAX_LOG_BYTES][..], b"ValueError"].concat());
        assert!(log.as_str().len() <= MAX_LOG_BYTES && log.as_str().ends_with("ValueError"));
        let json = serde_json::to_string(&format!("{}\x1b", "é".repeat(MAX_LOG_BYTES))).unwrap();
        let log: LogText = serde_json::from_str(&json).unwrap();
        assert!(log.as_str().len() <= MAX_LOG_BYTES && log.as_str().ends_with("é\u{fffd}"));
    }

    #[test]
    fn state_names_equal_their_json() {
        for state in SiteState::ALL {
            assert_eq!(serde_json::to_value(state).unwrap(), state.get_name());
        }
    }
}
