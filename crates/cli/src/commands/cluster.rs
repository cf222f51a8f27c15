//! `moefed cluster`: provisioning, creation and membership.

use std::path::{Path, PathBuf};

use anyhow::Result;
use moefed_checkpoint::LayoutOptions;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::privacy::PrivacyMode;
use moefed_protocol::private_settings::flatten_private_settings;
use moefed_provision::deployment::{DEFAULT_VALID_DAYS, ProvisionReport, get_admin_config_path};
use moefed_provision::site_list::read_site_names;
use moefed_provision::{Deployment, Description, LockedDeployment};
use serde_json::json;

use super::local_cluster::StartCommand;
use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::describe::format_list;
use crate::exit::{ExitStatus, create_error};
use crate::model_file::open_model;

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    Start(Box<StartCommand>),
    /// Write node configurations, certificates and site kits for a description; existing credentials are kept
    #[command(after_help = "Example:\n  moefed cluster provision --description cluster.toml")]
    Provision {
        #[arg(long, value_name = "FILE")]
        description: PathBuf,
        /// [default: the description's directory]
        #[arg(long, value_name = "DIR")]
        output_directory: Option<PathBuf>,
        /// The new kits' privacy mode: differential, consortium or public. A kit without one is differential
        #[arg(long = "privacy", value_name = "MODE")]
        privacy_mode: Option<PrivacyMode>,
    },
    /// Create the cluster on running, empty nodes, with a model as version 0
    #[command(after_help = "Example:\n  moefed cluster init --config admin.toml --model model.safetensors")]
    Init {
        #[command(flatten)]
        admin: AdminOptions,
        /// A safetensors file, an index file or a directory
        #[arg(long)]
        model: PathBuf,
        #[command(flatten)]
        layout: LayoutOptions,
    },
    /// Add a provisioned node to the running cluster
    #[command(after_help = "Example:\n  moefed cluster add-node node-5 --config admin.toml")]
    AddNode(NodeArguments),
    /// Move a node's stripes and its vote to other nodes
    #[command(after_help = "Example:\n  moefed cluster drain-node node-2 --config admin.toml")]
    DrainNode(NodeArguments),
    /// Drain a node, then remove it from the cluster
    #[command(after_help = "Example:\n  moefed cluster remove-node node-2 --config admin.toml")]
    RemoveNode(NodeArguments),
    /// Write new certificates for nodes; a running node uses them once they are copied to its machine
    #[command(after_help = "Example:\n  moefed cluster renew-certificates node-2 --config admin.toml")]
    RenewCertificates {
        #[command(flatten)]
        admin: AdminOptions,
        /// [default: every node]
        names: Vec<String>,
        #[arg(long, default_value_t = DEFAULT_VALID_DAYS, value_parser = clap::value_parser!(u16).range(1..=3650))]
        valid_days: u16,
    },
    /// Resume on a majority of voters after all of them stopped and one has not returned
    #[command(after_help = "Example:\n  moefed cluster resume --no-disk-was-restored --config admin.toml")]
    Resume {
        #[command(flatten)]
        admin: AdminOptions,
        /// Confirms that no running node's disk came from a backup or snapshot, which could lose acknowledged work
        #[arg(long, required = true)]
        no_disk_was_restored: bool,
    },
}

#[derive(clap::Args)]
pub struct NodeArguments {
    #[command(flatten)]
    admin: AdminOptions,
    /// The node's name
    name: String,
}

impl ClusterCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        match self {
            Self::Start(command) => command.run(context).await,
            Self::Provision { description, output_directory, privacy_mode } => {
                provision_cluster(context, &description, output_directory, privacy_mode)
            }
            Self::Init { admin, model, layout } => initialize_cluster(context, &admin, &model, &layout).await,
            Self::AddNode(NodeArguments { admin, name }) => add_node(context, &admin, &name).await,
            Self::DrainNode(NodeArguments { admin, name }) => {
                admin.execute_action(context, AdminAction::DrainNode { name }).await
            }
            Self::RemoveNode(NodeArguments { admin, name }) => {
                admin.execute_action(context, AdminAction::RemoveNode { name }).await
            }
            Self::RenewCertificates { admin, names, valid_days } => {
                let deployment = Deployment::open_beside(&admin.config)?.lock()?;
                deployment.check_certificate_inputs()?;
                let names = deployment.renew_certificates(&names, valid_days)?;
                context.print_result(&json!({"renewed_nodes": names}), || {
                    format!(
                        "Renewed {}. Copy each nodes/NAME directory to its machine; no restart is needed.",
                        format_list(&names)
                    )
                })?;
                Ok(ExitStatus::Success)
            }
            Self::Resume { admin, no_disk_was_restored: _ } => {
                admin.connect(context)?.resume_consensus().await?;
                context.print_result(&json!({"resumed": true}), || "The voters that are running resume.".into())?;
                Ok(ExitStatus::Success)
            }
        }
    }
}

fn provision_cluster(
    context: &Context,
    description_path: &Path,
    output_directory: Option<PathBuf>,
    privacy_mode: Option<PrivacyMode>,
) -> Result<ExitStatus> {
    let mut description = Description::load(description_path)?;
    let training_config = description.settings.training_config.take().map(flatten_private_settings).transpose();
    description.settings.training_config =
        training_config.map_err(|error| create_error(ExitStatus::BadInput, error))?;
    let site_names = description.sites_file.as_deref().map(read_site_names).transpose()?.unwrap_or_default();
    let directory = output_directory.unwrap_or_else(|| Path::new(".").join(description_path.with_file_name("")));
    let has_public_address = description.public_address.is_some();
    if Deployment::is_initialized(&directory)
        && Deployment::open(&directory)?.get_description().settings != description.settings
    {
        tracing::warn!(
            "[settings] has changed, but applies only at `cluster init` and `study start`; for a running study, use `moefed settings set`"
        );
    }
    if let Some(warning) = moefed_provision::describe_zone_imbalance(&description.nodes) {
        tracing::warn!("{warning}");
    }
    let (mut deployment, mut report) = LockedDeployment::provision(&directory, description, &[])?;
    deployment.record_description_path(description_path)?;
    // The kits come last, so that the repetition of a failed command applies its `privacy_mode` to them.
    report.new_sites = deployment.create_sites(&site_names, privacy_mode)?;
    context.print_result(&report, || {
        let next_step = if Deployment::is_initialized(&directory) {
            "Start new nodes and run `moefed cluster add-node`; register new sites with `moefed account add --from-csv`."
        } else {
            "Copy each nodes/NAME directory to its machine, start the nodes, then run `moefed cluster init`."
        };
        let kit_notes = describe_kits(&report, has_public_address);
        format!(
            "New nodes: {}\nNew site kits: {}\nOperator configuration: {}\n{kit_notes}{next_step}",
            format_list(&report.new_nodes),
            report.new_sites.len(),
            get_admin_config_path(&directory).display()
        )
    })?;
    Ok(ExitStatus::Success)
}

/// Says which kits can no longer connect, or one day will not. Each line ends with a newline.
fn describe_kits(report: &ProvisionReport, has_public_address: bool) -> String {
    let mut text = String::new();
    if !report.retired_addresses.is_empty() {
        text += &format!(
            "Warning: kits that were handed out list addresses that the cluster no longer has: {}. A site that knows no \
             other cannot connect: send it its kit again, or have it replace `addresses`.\n",
            format_list(&report.retired_addresses)
        );
    } else if !has_public_address && !report.new_sites.is_empty() {
        text += "Without a public_address, a kit that is still unused when all of these nodes are replaced cannot connect.\n";
    }
    if !report.updated_accounts.is_empty() {
        text += &format!("Kits and account files with new addresses: {}\n", format_list(&report.updated_accounts));
    }
    text
}

async fn initialize_cluster(
    context: &Context,
    admin: &AdminOptions,
    model_path: &Path,
    options: &LayoutOptions,
) -> Result<ExitStatus> {
    let client = admin.connect(context)?;
    let mut deployment = Deployment::open_beside(&admin.config)?.lock()?;
    let (layout, model) = open_model(model_path, options)?;
    let expert_count = layout.get_expert_count();
    let version = deployment.initialize_cluster(&client, &admin.config, layout, model).await?;
    let cluster_id = deployment.get_cluster_id();
    context.print_result(
        &json!({"cluster_id": cluster_id, "version": version, "expert_count": expert_count}),
        || {
            let mut text = format!("Cluster {cluster_id} is open, with {expert_count} experts.");
            if version.0 > 0 {
                text += &format!(
                    " It keeps the accounts of this directory's earlier cluster, and begins at version {version}."
                );
            }
            text
        },
    )?;
    Ok(ExitStatus::Success)
}

async fn add_node(context: &Context, admin: &AdminOptions, name: &str) -> Result<ExitStatus> {
    let nodes = Deployment::open_beside(&admin.config)?.list_nodes();
    let node = nodes.into_iter().find(|node| node.name == name).ok_or_else(|| {
        let message = format!("node {name:?} is not provisioned: describe it and run `moefed cluster provision`");
        create_error(ExitStatus::BadInput, message)
    })?;
    admin.execute_action(context, AdminAction::AddNode { node }).await
}
