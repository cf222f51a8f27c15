//! One Raft group per expert, with the deltas in its log: the design that moefed's chunk replication is compared with.
//!
//! It uses the product's TLS transport, Raft layer, codec and sum. It leaves out everything else that the design would
//! need, all in its favour: a transaction across groups, the close, snapshots and downloads.

mod driver;
mod expert;
mod node;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Uploads the first round of a workload file, unthrottled, and prints the figures as JSON.
    Run(driver::Options),
    #[command(hide = true)]
    Node(node::Options),
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Run(options) => driver::run_round(options).await,
        Command::Node(options) => node::run_node(options).await,
    }
}
