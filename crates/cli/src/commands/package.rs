//! `moefed study publish` and `moefed package`.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use moefed_client::Admin;
use moefed_package::{Package, SigningKey, escape_text, verify_signature};
use moefed_protocol::Hash;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::package::{PackageSignature, PublishedPackage, parse_study_identity};
use serde_json::json;

use super::package_review::{PackageReview, format_approve_command, format_term};
use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::exit::{ExitStatus, create_error};

/// Store the code that the sites' agents run, once each hospital has approved it
///
/// It takes effect at once if the open round is empty, and otherwise with the next round. Publishing the same package
/// again adds signatures.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed study publish my-study --config admin.toml")]
pub struct PublishCommand {
    #[command(flatten)]
    admin: AdminOptions,
    /// Has study.toml and the code
    directory: PathBuf,
    /// A reviewer's file from `moefed package sign`; can be repeated
    #[arg(long = "signature", value_name = "FILE")]
    signature_paths: Vec<PathBuf>,
}

fn read_signature(path: &Path) -> Result<PackageSignature> {
    let parse = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
    parse().map_err(|error| create_error(ExitStatus::BadInput, format!("--signature {}: {error}", path.display())))
}

impl PublishCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let package = Package::read_directory(&self.directory)?;
        let signatures = self.signature_paths.iter().map(|path| read_signature(path)).collect::<Result<Vec<_>>>()?;
        let (client, hash) = (self.admin.connect_for_change(context)?, package.get_hash());
        let (cluster_id, study) = (client.get_cluster_id(), client.get_package_offer().await?.study);
        for (path, signature) in self.signature_paths.iter().zip(&signatures) {
            if !verify_signature(signature, cluster_id, &study, hash) {
                let subject = format!("package {hash} for --cluster-id {cluster_id} --study-id {study}");
                return Err(create_error(
                    ExitStatus::BadInput,
                    format!("{} is no signature of {subject}", path.display()),
                ));
            }
        }
        client.publish_package(&package, &signatures).await?;
        let round = client.get_round().await?;
        let first_round = if round.package_hash == Some(hash) { round.open_round } else { round.open_round.get_next() };
        let result = json!({"package_hash": hash, "round": first_round, "cluster_id": cluster_id, "study": study});
        context.print_result(&result, || {
            let summary = PackageReview::new(None, &package).format_summary();
            format!(
                "{summary}\n\nIt applies from round {first_round} on. Hospitals run: {}",
                format_approve_command(hash, &study)
            )
        })
    }
}

#[derive(clap::Subcommand)]
pub enum PackageCommand {
    /// Print a directory's package with its hash, or its difference from another; needs no network
    #[command(after_help = "Example:\n  moefed package inspect my-study --previous reviewed-study")]
    Inspect {
        directory: PathBuf,
        /// Print only the difference from the package in this directory
        #[arg(long, value_name = "DIRECTORY")]
        previous: Option<PathBuf>,
    },
    /// Show the study's current and next package, and the two names that a signature is bound to
    #[command(after_help = "Example:\n  moefed package show --config admin.toml")]
    Show(AdminOptions),
    /// Extract any package that the study has published
    #[command(after_help = "Example:\n  moefed package download HASH --output code --config admin.toml")]
    Download {
        #[command(flatten)]
        admin: AdminOptions,
        hash: Hash,
        /// A new directory
        #[arg(long, value_name = "DIRECTORY")]
        output: PathBuf,
    },
    /// Create a reviewer's secret key, and print the entry that a hospital adds to its kit
    #[command(after_help = "Example:\n  moefed package create-key reviewer.key")]
    CreateKey {
        file: PathBuf,
    },
    Sign(SignCommand),
}

/// Approve a package for every hospital whose kit lists your key; needs no network
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  moefed package sign my-study --key reviewer.key --cluster-id ID --study-id NAME@ID --output signature.json"
)]
pub struct SignCommand {
    /// The package that you have reviewed
    directory: PathBuf,
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// As `moefed package show` or `moefed site review` prints it
    #[arg(long, value_name = "ID")]
    cluster_id: String,
    /// Likewise
    #[arg(long, value_name = "NAME@ID", value_parser = parse_study_id)]
    study_id: String,
    /// The most that the study may spend of a patient's budget [default: the package's request]
    #[arg(long, value_name = "EPSILON")]
    max_epsilon: Option<f64>,
    /// The operator passes this file to `moefed study publish --signature`
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

fn parse_study_id(text: &str) -> Result<String, String> {
    parse_study_identity(text).map(|_| text.into()).ok_or_else(|| "expected NAME@ID, with 16 hexadecimal digits".into())
}

impl SignCommand {
    fn run(self, context: &Context) -> Result<()> {
        let (package, key) = (Package::read_directory(&self.directory)?, SigningKey::load(&self.key)?);
        let max_epsilon = self.max_epsilon.unwrap_or(package.get_spec().epsilon);
        let signature = key.sign_package(&self.cluster_id, &self.study_id, package.get_hash(), max_epsilon)?;
        let result = std::fs::write(&self.output, serde_json::to_string_pretty(&signature)? + "\n");
        result.with_context(|| format!("cannot write {}", self.output.display()))?;
        context.print_result(&signature, || {
            let summary = PackageReview::new(None, &package).format_summary();
            format!("{summary}\n\nSigned for study {}, up to epsilon {max_epsilon}.", self.study_id)
        })
    }
}

impl PackageCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        match self {
            Self::Inspect { directory, previous } => {
                let previous = previous.as_deref().map(Package::read_directory).transpose()?;
                let review = PackageReview::new(previous.as_ref(), &Package::read_directory(&directory)?);
                context.print_result(&review, || review.to_string())?;
            }
            Self::Show(admin) => print_offer(context, &admin).await?,
            Self::Download { admin, hash, output } => {
                admin
                    .read_with_either_role(context, |client| download_package(client, hash))
                    .await?
                    .extract(&output)?;
                context
                    .print_result(&json!({"package_hash": hash}), || format!("Extracted to {}.", output.display()))?;
            }
            Self::CreateKey { file } => {
                let public_key = SigningKey::create(&file)?.get_public_key();
                context.print_result(&json!({"public_key": public_key}), || {
                    format!("[[reviewers]]\nname = \"YOUR NAME\"\npublic_key = \"{}\"", public_key.0)
                })?;
            }
            Self::Sign(command) => command.run(context)?,
        }
        Ok(ExitStatus::Success)
    }
}

async fn print_offer(context: &Context, admin: &AdminOptions) -> Result<()> {
    let fetch_offer =
        async |client: Admin| client.get_package_offer().await.map(|offer| (client.get_cluster_id().to_owned(), offer));
    let (cluster_id, offer) = admin.read_with_either_role(context, fetch_offer).await?;
    let result = json!({"cluster_id": cluster_id, "study": offer.study, "current": offer.current, "next": offer.next});
    context.print_result(&result, || {
        let describe_package = |package: &Option<PublishedPackage>| {
            package.as_ref().map_or("none".into(), |it| format!("{} (signatures: {})", it.hash, it.signatures.len()))
        };
        let lines = [
            format_term("Cluster", &cluster_id),
            format_term("Study", escape_text(offer.study.as_bytes())),
            format_term("Open round", describe_package(&offer.current)),
            format_term("Next round", describe_package(&offer.next.clone().or(offer.current.clone()))),
        ];
        lines.join("\n")
    })
}

async fn download_package(client: Admin, hash: Hash) -> Result<Package> {
    for record in client.list_actions().await?.into_iter().rev() {
        if let AdminAction::PublishPackage { package } = record.action
            && package.hash == hash
        {
            return Ok(client.download_package(&package).await?);
        }
    }
    Err(create_error(ExitStatus::BadInput, format!("the study has never published package {hash}")))
}
