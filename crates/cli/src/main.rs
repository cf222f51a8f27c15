//! The `moefed` binary: parses the arguments, runs one command and maps its result to an exit status.
//!
//! With `--json`, standard output is exactly one JSON object, for errors too. Logs and progress go to standard error.

mod admin_options;
mod commands;
mod context;
mod describe;
mod exit;
mod export;
mod logging;
mod model_file;
mod report;
mod shutdown;
mod tracking;
mod training_config;

use std::io::stderr;

use clap::Parser;
use moefed_platform::log_queue::QueuedStderr;

use crate::commands::Command;
use crate::context::Context;
use crate::exit::ExitStatus;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Fault-tolerant federated training of mixture-of-experts models.
#[derive(Parser)]
#[command(name = "moefed", version, after_help = AFTER_HELP)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    context: Context,
}

const AFTER_HELP: &str = "\
Examples:
  moefed demo
  moefed cluster start --data-dir run --model model.safetensors
  moefed status --config run/admin.toml

Exit status: 0 success, 1 failure or a failed check, 2 bad usage or input, 3 refused, 4 unavailable until --timeout.";

fn main() {
    moefed_platform::process::exit_process(parse_and_run_command() as u8)
}

fn parse_and_run_command() -> ExitStatus {
    let arguments = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) if error.use_stderr() && std::env::args_os().any(|argument| argument == "--json") => {
            return exit::report_error(&exit::create_error(ExitStatus::BadInput, error), true, stderr());
        }
        Err(error) => error.exit(),
    };
    let context = arguments.context;
    if let Some(study) = &context.study {
        // Every client and child process of the command reads it there.
        // SAFETY: no other thread has started yet.
        unsafe { std::env::set_var(moefed_client::STUDY_VARIABLE, study) };
    }
    let is_node = matches!(arguments.command, Command::Node(_));
    logging::install_subscriber(context.log_format, arguments.command.get_default_log_filter(), is_node);
    run_command(arguments.command, &context).unwrap_or_else(|error| match is_node {
        true => exit::report_error(&error, context.json, QueuedStderr),
        false => exit::report_error(&error, context.json, stderr()),
    })
}

fn run_command(command: Command, context: &Context) -> anyhow::Result<ExitStatus> {
    // A simulation holds pipes and sockets for each of its sites, which exceeds the usual soft limit.
    moefed_platform::raise_open_file_limit();
    command.run(context)
}
