//! The log, which goes to standard error. The `MOEFED_LOG` variable overrides its filter.

use std::io::{self, IsTerminal};

use tracing_subscriber::EnvFilter;

#[derive(clap::ValueEnum, Clone, Copy, Default)]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

pub fn install_subscriber(format: LogFormat, default_filter: &str) {
    let filter = EnvFilter::new(std::env::var("MOEFED_LOG").as_deref().unwrap_or(default_filter));
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
    match format {
        LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
}
