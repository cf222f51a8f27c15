//! Measures a lower bound on the CPU time that five nodes need for a round. See journal/cpu-floor.md.
//!
//! The measured processes run `node`, `replica` and `segment`. The load process runs `driver`, `site`, `client`,
//! `traffic` and `report`. Both use the other modules. Any error ends the process: nothing is retried or recovered.

mod client;
mod connection;
mod driver;
mod frame;
mod handshake;
mod meter;
mod node;
mod records;
mod replica;
mod report;
mod segment;
mod site;
mod traffic;
mod variant;
mod workload;

use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;

use traffic::Traffic;
use variant::Variant;

#[derive(Parser)]
enum Arguments {
    /// Measures each variant in turn and prints a table.
    Measure {
        /// An existing directory on the disk under test, with 3 GB free.
        work_directory: PathBuf,
        /// Comma-separated options: event or <N>ms, huge, rustls, lowat, recycle, unthrottled.
        #[arg(required = true)]
        variants: Vec<String>,
    },
    /// Runs a node. `measure` starts these processes.
    #[command(hide = true)]
    Node { config_json: String },
}

fn main() -> Result<()> {
    match Arguments::parse() {
        Arguments::Node { config_json } => node::run_node(serde_json::from_str(&config_json)?),
        Arguments::Measure { work_directory, variants: names } => {
            let variants = names.iter().map(|name| name.parse()).collect::<Result<Vec<Variant>>>()?;
            let traffic = Traffic::generate_rounds()?;
            report::print_header();
            for (name, variant) in names.iter().zip(variants) {
                report::print_row(name, &driver::measure_variant(&work_directory, &traffic, variant)?);
            }
            Ok(())
        }
    }
}
