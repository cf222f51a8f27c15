//! Tests of the `moefed` binary against node processes with real sockets and disks.

mod accounts;
mod audit_script;
mod command_line;
mod control;
mod dashboard;
mod dashboard_findings;
mod deployment;
mod faults;
mod limits;
mod monitoring;
mod packages;
mod proxies;
mod repeated_commands;
mod restore;
mod rounds;
mod simulation;
mod support;
mod upgrade;
