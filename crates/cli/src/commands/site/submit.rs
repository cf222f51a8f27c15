//! `moefed site submit`.

use std::path::PathBuf;

use anyhow::Result;
use moefed_checkpoint::Checkpoint;
use moefed_client::{SubmissionInput, Withheld};
use moefed_protocol::{Encoding, Receipt, RefusalReason, Verdict, Version};
use serde_json::json;

use super::log::describe_withheld;
use super::record_file::read_record_file;
use super::token_file::read_token_file;
use super::{SiteOptions, create_client_options};
use crate::context::Context;
use crate::describe::format_optional;
use crate::exit::{ExitStatus, create_error};
use crate::model_file::create_source;

/// Upload deltas and wait for their receipt
///
/// The same command resumes an interrupted upload, or prints the same receipt. The exit status of a refusal is 3.
#[derive(clap::Args)]
#[command(after_help = "Example:
  moefed site submit --config site.toml --base-version 4 --deltas deltas.safetensors --tokens tokens.json \\
    --records records.json")]
pub struct SubmitCommand {
    #[command(flatten)]
    options: SiteOptions,
    /// The version that the deltas were trained from
    #[arg(long, value_name = "VERSION")]
    base_version: Version,
    /// A safetensors file with the deltas of the gate's tensors and of the experts in --tokens
    #[arg(long, value_name = "FILE")]
    deltas: PathBuf,
    /// A JSON file with the tokens routed to each expert, such as {"3": 1200, "17": 40}
    #[arg(long, value_name = "FILE")]
    tokens: PathBuf,
    /// A JSON file with the distinct records that reached each expert, such as {"3": 150, "17": 4}; required unless
    /// the kit has no privacy floors
    #[arg(long, value_name = "FILE")]
    records: Option<PathBuf>,
    /// lossless, raw, or the lossy bf16, int8 or quantized; quantized takes a sixth of the bytes
    #[arg(long, default_value = "lossless")]
    encoding: Encoding,
}

impl SubmitCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let create_token_error =
            |cause: String| create_error(ExitStatus::BadInput, format!("{}: {cause}", self.tokens.display()));
        let tokens = read_token_file(&self.tokens).map_err(create_token_error)?;
        let read_records = |path: &PathBuf| {
            read_record_file(path, &tokens)
                .map_err(|cause| create_error(ExitStatus::BadInput, format!("{}: {cause}", path.display())))
        };
        let records = self.records.as_ref().map(read_records).transpose()?;
        let checkpoint = Checkpoint::open(&self.deltas)?;
        let site = self.options.connect(create_client_options(context)).await?;
        let layout = site.get_layout().await?;
        tokens.validate(&layout, u32::MAX).map_err(|error| create_token_error(error.message))?;
        checkpoint.check_deltas(&layout, &tokens)?;
        let deltas = create_source(checkpoint, layout);
        let input = SubmissionInput { base_version: self.base_version, tokens, encoding: self.encoding, deltas };
        let screened = site.screen_submission(input, records, Withheld::default()).await?;
        let withheld = screened.withheld.clone();
        if screened.input.tokens.0.is_empty() {
            let result = json!({"status": "withheld", "submission_id": null, "round": null, "reason": null, "withheld": withheld});
            context.print_result(&result, || format!("Nothing was sent.{}", describe_withheld(&withheld)))?;
            return Ok(ExitStatus::Success);
        }
        let receipt = site.submit(screened).await?;
        let mut result = json!(receipt);
        if self.records.is_some() {
            result["withheld"] = json!(withheld);
        }
        context.print_result(&result, || describe_receipt(&receipt) + &describe_withheld(&withheld))?;
        Ok(if receipt.status == Verdict::Refused { ExitStatus::Refused } else { ExitStatus::Success })
    }
}

fn describe_receipt(receipt: &Receipt) -> String {
    let (base, round) = (receipt.base_version, format_optional(receipt.round));
    let verdict = match (receipt.status, receipt.reason) {
        (Verdict::Accepted, _) => format!("Accepted into round {round}."),
        (Verdict::Deferred, _) => format!("Deferred: version {base} is out of date, so it counts in round {round}."),
        (Verdict::Refused, Some(RefusalReason::Duplicate)) => format!(
            "Refused (duplicate): submission {} already counts for version {base}. Wait for the next version.",
            format_optional(receipt.original.as_ref().map(|original| original.submission_id))
        ),
        (Verdict::Refused, Some(RefusalReason::UnknownBase)) => {
            format!(
                "Refused (unknown_base): version {base} is not published. Use the version that `site sync` reports."
            )
        }
        (Verdict::Refused, Some(RefusalReason::StaleBase)) => {
            format!("Refused (stale_base): version {base} is too old or was reverted. Sync and train again.")
        }
        (Verdict::Refused, Some(RefusalReason::Expired)) => {
            format!("Refused (expired): version {base} became too old during the upload. Sync and train again.")
        }
        (Verdict::Refused, Some(RefusalReason::Superseded)) => {
            format!(
                "Refused (superseded): this site began two later submissions for version {base}. Finish one of them."
            )
        }
        (Verdict::Refused, Some(RefusalReason::Outlier)) => format!(
            "Refused (outlier): {}. Check the training and the counts; if they are right, contact the operator.",
            format_optional(receipt.outlier.as_ref())
        ),
        (Verdict::Refused, Some(RefusalReason::ReservedExpert)) => {
            "Refused (reserved_expert): omit the excluded_experts that `site sync` lists, which other sites train."
                .into()
        }
        (Verdict::Refused, Some(RefusalReason::StudyFinished)) => {
            "Refused (study_finished): the operator has finished the study.".into()
        }
        (Verdict::Refused, Some(RefusalReason::WrongPackage)) => {
            "Refused (wrong_package): the study accepts only its package, which `moefed site agent` runs.".into()
        }
        (Verdict::Refused, None) => "Refused.".into(),
    };
    format!("{verdict}\nSubmission id: {}", receipt.submission_id)
}
