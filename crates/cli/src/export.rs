//! Exports a version. If sites masked reserved experts in it, each group of sites gets a model of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use moefed_checkpoint::{
    CLUSTER_ID_KEY, Checkpoint, CheckpointWriter, ExportDtype, ExportOptions, ExportedFiles, VERSION_KEY,
};
use moefed_client::Admin;
use moefed_protocol::instructions::Reservation;
use moefed_protocol::routers::{MaskMethod, choose_mask_method, list_masked_experts};
use moefed_protocol::{ErrorCode, ExpertIndex, ModelLayout, Version};
use serde::Serialize;

use crate::describe::format_list;
use crate::exit::{ExitStatus, create_error};
use crate::model_file::write_model;

const WEIGHTS_NAME: &str = "model.safetensors";

#[derive(clap::Args, Default)]
pub struct ExportChoice {
    #[arg(long, value_enum, default_value_t)]
    dtype: ExportDtype,
    /// Write only the version as it was published and audited, in which no reserved expert is masked
    #[arg(long)]
    exact: bool,
    /// Write only the model for this site
    #[arg(long, value_name = "NAME", conflicts_with = "exact")]
    site: Option<String>,
}

#[derive(Serialize)]
pub struct ExportedModel {
    output: PathBuf,
    /// Empty for the model of all other sites.
    sites: BTreeSet<String>,
    masked_experts: BTreeSet<ExpertIndex>,
}

pub fn describe_export(version: Version, models: &[ExportedModel]) -> String {
    let describe_model = |ExportedModel { output, sites, masked_experts }: &ExportedModel| {
        let purpose = match (sites.is_empty(), masked_experts.is_empty()) {
            (true, true) => String::new(),
            (true, false) => format!(", without the reserved experts {}", format_list(masked_experts)),
            (false, _) => format!(", for {}", format_list(sites)),
        };
        format!("Wrote version {version} to {}{purpose}.", output.display())
    };
    Vec::from_iter(models.iter().map(describe_model)).join("\n")
}

fn is_directory_output(output: &Path) -> bool {
    let has_directory_name = output.extension().is_none() || output.as_os_str().as_encoded_bytes().ends_with(b"/");
    output.is_dir() || (has_directory_name && !output.is_file())
}

/// Fails if [`export_version`] could not create `output`. It leaves no file behind.
pub fn check_export_path(output: &Path) -> Result<()> {
    check_output(output, is_directory_output(output))
}

fn check_output(output: &Path, is_directory: bool) -> Result<()> {
    // A loader reads whatever else is in the directory, such as a tokenizer or an adapter, but no hidden file.
    let names = output.read_dir().into_iter().flatten().flatten().map(|entry| entry.file_name());
    if let Some(name) = names.filter(|name| !name.as_encoded_bytes().starts_with(b".")).min() {
        let message =
            format!("the directory {} is not empty: it has {name:?}. Choose another --output", output.display());
        return Err(create_error(ExitStatus::BadInput, message));
    }
    let create_probe_file = || {
        let path = std::path::absolute(output)?.components().collect::<PathBuf>();
        let directory = match is_directory {
            true => path.ancestors().find(|ancestor| ancestor.symlink_metadata().is_ok()),
            false => path.parent(),
        };
        tempfile::tempfile_in(directory.unwrap_or(&path))
    };
    let describe_error = |error| format!("cannot write --output {}: {error}", output.display());
    create_probe_file().map(drop).map_err(|error| create_error(ExitStatus::BadInput, describe_error(error)))
}

/// Returns the reservations that the sites masked while they trained the weights of `version`.
async fn find_masked_reservations(admin: &Admin, mut version: Version) -> Result<Vec<Reservation>> {
    loop {
        let record = match admin.get_round_record(version).await {
            // The imported model may have no record.
            Err(error) if error.get_api_code() == Some(ErrorCode::NotFound) => return Ok(Vec::new()),
            result => result
                .with_context(|| format!("cannot read the reservations of version {version}; --exact needs none"))?,
        };
        match record.reverted_to {
            Some(target) => version = target,
            None => return Ok(if record.has_masks { record.reservations } else { Vec::new() }),
        }
    }
}

/// Returns the model of the sites without a reservation, at `output`, and that of each group beside it.
fn plan_models(
    layout: &ModelLayout,
    output: &Path,
    reservations: &[Reservation],
    site: Option<&str>,
) -> Result<Vec<ExportedModel>> {
    let find_masked_experts = |site: &str| list_masked_experts(layout, reservations, site);
    let (sites, masked_experts) =
        (site.into_iter().map(String::from).collect(), find_masked_experts(site.unwrap_or("")));
    let mut models = vec![ExportedModel { output: output.into(), sites, masked_experts }];
    let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
    for name in reservations.iter().flat_map(|reservation| &reservation.sites).filter(|_| site.is_none()) {
        groups.entry(find_masked_experts(name)).or_default().insert(name.clone());
    }
    let mut groups = Vec::from_iter(groups);
    groups.sort_by(|first, second| first.1.cmp(&second.1));
    for (index, (masked_experts, sites)) in groups.into_iter().enumerate() {
        let path = if output.file_name().is_some() { output.into() } else { output.canonicalize()? };
        let extension = path.extension().filter(|_| !is_directory_output(output));
        let mut name =
            if extension.is_some() { path.file_stem() } else { path.file_name() }.unwrap_or_default().to_owned();
        name.push(format!("-group-{}", index + 1));
        extension.into_iter().for_each(|extension| name.extend([".".as_ref(), extension]));
        models.push(ExportedModel { output: path.with_file_name(name), sites, masked_experts });
    }
    Ok(models)
}

fn choose_method(layout: &ModelLayout, model: &ExportedModel, is_directory: bool) -> Result<MaskMethod> {
    let cause = match choose_mask_method(layout, &model.masked_experts) {
        Ok(MaskMethod::Remove { .. }) if !is_directory => {
            "that changes config.json, so --output must be a directory".into()
        }
        Ok(method) => return Ok(method),
        Err(cause) => cause,
    };
    let experts = format_list(&model.masked_experts);
    let message = format!(
        "cannot export a model without experts {experts}: {cause}. --exact writes the version with them, \
         whose routers can send any site's inputs to them"
    );
    Err(create_error(ExitStatus::Refused, message))
}

/// Writes safetensors files, or directories with the imported files too if `output` names one or has no extension.
pub async fn export_version(
    admin: &Admin,
    version: Version,
    output: &Path,
    choice: &ExportChoice,
) -> Result<Vec<ExportedModel>> {
    // A version that is not retained must fail before a directory is created.
    let (layout, _) = tokio::try_join!(admin.get_layout(), admin.get_stripe_hashes(version))?;
    let reservations = if choice.exact { Vec::new() } else { find_masked_reservations(admin, version).await? };
    if let Some(site) =
        choice.site.as_ref().filter(|site| reservations.iter().all(|other| !other.sites.contains(*site)))
    {
        return Err(create_error(
            ExitStatus::BadInput,
            format!("site {site} has no reserved experts in version {version}: omit --site"),
        ));
    }
    let (models, is_directory) =
        (plan_models(&layout, output, &reservations, choice.site.as_deref())?, is_directory_output(output));
    let methods = models.iter().map(|model| choose_method(&layout, model, is_directory)).collect::<Result<Vec<_>>>()?;
    let (mut spec, mut files) = (layout.get_spec().clone(), None);
    if is_directory {
        models.iter().try_for_each(|model| check_output(&model.output, true))?;
        spec.metadata.entry("format".into()).or_insert("pt".into());
        spec.metadata.insert(CLUSTER_ID_KEY.into(), admin.get_cluster_id().into());
        spec.metadata.insert(VERSION_KEY.into(), version.to_string());
        files = Some(fetch_files(admin).await?);
        for ExportedModel { output, .. } in &models {
            std::fs::create_dir_all(output).with_context(|| format!("cannot create {}", output.display()))?;
        }
    }
    let get_weights_path =
        |model: &ExportedModel| if is_directory { model.output.join(WEIGHTS_NAME) } else { model.output.clone() };
    let (layout, options) = (ModelLayout::try_from(spec)?, ExportOptions { experts: None, dtype: choice.dtype });
    let export_weights = async |sink| admin.export_model(version, sink).await;
    if reservations.is_empty() {
        write_model(&get_weights_path(&models[0]), &layout, options, export_weights).await?;
    } else {
        let first_path = std::path::absolute(get_weights_path(&models[0]))?;
        let directory = tempfile::Builder::new().prefix(".moefed-version-").tempdir_in(first_path.with_file_name("."));
        let directory = directory.with_context(|| format!("cannot write --output {}", output.display()))?;
        write_model(&directory.path().join(WEIGHTS_NAME), &layout, options.clone(), export_weights).await?;
        let checkpoint = Checkpoint::open(directory.path().join(WEIGHTS_NAME))?;
        directory.close()?;
        for (model, method) in models.iter().zip(&methods) {
            let (masked, layout) = checkpoint.mask_experts(&layout, &model.masked_experts, method)?;
            CheckpointWriter::create(get_weights_path(model), &layout, options.clone())?.copy_checkpoint(&masked)?;
        }
    }
    for (model, method) in models.iter().zip(methods) {
        let config = if let MaskMethod::Remove { config } = method { Some(config) } else { None };
        files.iter().try_for_each(|files| files.write_files(&model.output, config.as_deref()))?;
    }
    Ok(models)
}

async fn fetch_files(admin: &Admin) -> Result<ExportedFiles> {
    let files = admin.fetch_model_files().await?;
    if files.is_empty() {
        tracing::warn!("the model was imported without a config.json, so only {WEIGHTS_NAME} is written");
    }
    let files = ExportedFiles::from_stored_files(files)?;
    let omitted_paths = &files.omitted_paths;
    if !omitted_paths.is_empty() {
        tracing::warn!("the import did not read these files, so copy any that the model needs: {omitted_paths:?}");
    }
    Ok(files)
}
