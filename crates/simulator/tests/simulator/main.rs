//! Tests that need no cluster. Those that run real processes are in the `moefed` package.

mod checker;
mod history_file;
mod recorded_run;
mod report;
mod workload;
