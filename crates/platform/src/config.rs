//! Reads TOML configuration files.

use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read configuration file {path}: {cause}")]
    Unreadable { path: PathBuf, cause: std::io::Error },
    #[error("configuration file {path} is not UTF-8 text; save it with the UTF-8 encoding")]
    NotUtf8 { path: PathBuf },
    /// Does not quote the line, because it may hold a token.
    #[error("configuration file {path}, line {line_number}: {message}")]
    Invalid { path: PathBuf, line_number: usize, message: String },
}

/// Parses the TOML file at `path`. A byte order mark and CRLF line endings are accepted.
pub fn load_config<T: DeserializeOwned>(path: impl AsRef<Path>) -> Result<T, ConfigError> {
    let path = path.as_ref();
    let contents = std::fs::read(path).map_err(|cause| ConfigError::Unreadable { path: path.into(), cause })?;
    let text = str::from_utf8(&contents).map_err(|_| ConfigError::NotUtf8 { path: path.into() })?;
    toml::from_str(text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count();
        ConfigError::Invalid { path: path.into(), line_number, message: error.message().into() }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, serde::Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Example {
        port: u16,
    }

    fn load_contents(contents: &[u8]) -> Result<Example, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, contents).unwrap();
        load_config(&file).map_err(|error| error.to_string())
    }

    #[test]
    fn byte_order_mark_and_crlf_are_accepted() {
        assert_eq!(load_contents("\u{feff}# comment\r\n  port = 7 \r\n\r\n".as_bytes()), Ok(Example { port: 7 }));
    }

    #[test]
    fn errors_name_the_cause_without_quoting_the_line() {
        let message = load_contents(b"port = 7\ntokn = \"secret\"\n").unwrap_err();
        assert!(message.contains("line 2: unknown field `tokn`") && !message.contains("secret"), "{message}");
        assert!(load_contents(b"\xff\xfep\0").unwrap_err().contains("not UTF-8"));
        assert!(load_config::<Example>("missing.toml").unwrap_err().to_string().contains("missing.toml"));
    }
}
