//! Turns the caller's arrays into the deltas of a submission, one stripe at a time and without copying them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use moefed_checkpoint::{Checkpoint, StoredTensor};
use moefed_client::{ClientError, RecordCounts, ScreenedInput, Site, StripeSource, SubmissionInput, Withheld};
use moefed_protocol::{Dtype, Encoding, ExpertIndex, ModelLayout, StripeIndex, TokenCounts, Version};
use pyo3::prelude::*;

use crate::buffer::{ArrayBuffer, ReadScope};
use crate::error::{InvalidInputError, parse_variant};
use crate::floors::RecordCountArgument;
use crate::privacy::Privacy;

/// `moefed._arguments.TensorArgument`: the name, the safetensors dtype, the shape and the bytes.
type TensorArgument<'py> = (String, String, Vec<u64>, Bound<'py, PyAny>);

/// `moefed._arguments.InputArgument`.
#[derive(FromPyObject)]
pub struct InputArgument<'py> {
    base_version: u64,
    tensors: Vec<TensorArgument<'py>>,
    subtracts_base: bool,
    tokens: BTreeMap<u32, u32>,
    expert_records: Option<BTreeMap<u32, RecordCountArgument>>,
    shared_records: Option<RecordCountArgument>,
    tensor_records: Option<BTreeMap<String, RecordCountArgument>>,
    withheld_tensors: Option<BTreeMap<String, String>>,
    encoding: String,
    privacy: Option<Privacy>,
}

/// A checked [`InputArgument`] that no longer needs the GIL.
pub struct Input {
    site: Site,
    layout: Arc<ModelLayout>,
    base_version: Version,
    tensors: Checkpoint,
    /// Whether `tensors` are trained weights rather than deltas.
    subtracts_base: bool,
    is_base_damaged: AtomicBool,
    tokens: TokenCounts,
    records: Option<RecordCounts>,
    withheld: Withheld,
    encoding: Encoding,
    privacy: Option<Privacy>,
}

fn export_tensor(
    (name, dtype, shape, array): TensorArgument<'_>,
    scope: &ReadScope<'_>,
) -> PyResult<(String, StoredTensor)> {
    let dtype: Dtype = parse_variant(&name, &dtype)?;
    let byte_count = shape.iter().fold(dtype.get_element_bytes(), |count, extent| count.saturating_mul(*extent));
    let storage = scope.create_storage(ArrayBuffer::export(&array, byte_count)?);
    Ok((name, StoredTensor { dtype, shape, storage, offset: 0 }))
}

impl StripeSource for Input {
    fn read_stripe(&self, stripe: StripeIndex, output: &mut [f32]) -> Result<(), String> {
        if !self.subtracts_base {
            return self.tensors.read_stripe(&self.layout, stripe, output).map_err(|error| error.to_string());
        }
        let Some(base) = self.site.read_cached_stripe(&self.layout, self.base_version, stripe) else {
            self.is_base_damaged.store(true, Ordering::Relaxed);
            return Err(format!("the cache does not hold stripe {stripe} of version {}", self.base_version));
        };
        self.read_deltas(stripe, Some(&base), output)
    }

    fn read_deltas(&self, stripe: StripeIndex, base: Option<&[f32]>, output: &mut [f32]) -> Result<(), String> {
        let Some(base) = base.filter(|_| self.subtracts_base) else { return self.read_stripe(stripe, output) };
        self.tensors.read_stripe_delta(&self.layout, stripe, base, output).map_err(|error| error.to_string())
    }
}

impl Input {
    pub fn new(
        site: Site,
        layout: Arc<ModelLayout>,
        argument: InputArgument<'_>,
        scope: &ReadScope<'_>,
    ) -> PyResult<Arc<Self>> {
        let tokens =
            TokenCounts(argument.tokens.into_iter().map(|(expert, count)| (ExpertIndex(expert), count)).collect());
        let tensors = argument.tensors.into_iter().map(|tensor| export_tensor(tensor, scope));
        let tensors = Checkpoint::from_tensors(tensors.collect::<PyResult<_>>()?);
        tensors.check_deltas(&layout, &tokens).map_err(|error| InvalidInputError::new_err(error.to_string()))?;
        Ok(Arc::new(Self {
            site,
            layout,
            base_version: Version(argument.base_version),
            tensors,
            subtracts_base: argument.subtracts_base,
            is_base_damaged: AtomicBool::new(false),
            tokens,
            records: argument.expert_records.map(|counts| RecordCounts {
                experts: counts.into_iter().map(|(expert, count)| (ExpertIndex(expert), count.into())).collect(),
                shared: argument.shared_records.map(Into::into),
                tensors: argument.tensor_records.into_iter().flatten().map(|(name, it)| (name, it.into())).collect(),
                // Only the PyTorch client submits weights, and it estimates the decay from their base.
                is_router_decay_removed: argument.subtracts_base,
            }),
            withheld: Withheld { tensors: argument.withheld_tensors.unwrap_or_default(), ..Withheld::default() },
            encoding: parse_variant("encoding", &argument.encoding)?,
            privacy: argument.privacy,
        }))
    }

    /// Passes the submission to `consume`. If that finds the cached base damaged, downloads it and calls it again.
    /// Returns `None` if no expert remains above the privacy floors, and what those withheld.
    pub async fn run_submission<T, F: Future<Output = Result<T, ClientError>>>(
        self: Arc<Self>,
        consume: impl Fn(Site, ScreenedInput) -> F,
    ) -> Result<(Option<T>, Withheld), ClientError> {
        let run_attempt = || async {
            let screened = self.clone().build_submission().await?;
            let withheld = screened.withheld.clone();
            if screened.input.tokens.0.is_empty() {
                return Ok((None, withheld));
            }
            Ok((Some(consume(self.site.clone(), screened).await?), withheld))
        };
        match run_attempt().await {
            Err(_) if self.is_base_damaged.load(Ordering::Relaxed) => {}
            result => return result,
        }
        for stripe in self.list_stripes(&self.tokens) {
            self.site.read_stripe(self.base_version, stripe).await?;
        }
        run_attempt().await
    }

    fn list_stripes(&self, tokens: &TokenCounts) -> Vec<StripeIndex> {
        self.layout.list_submission_stripes(tokens.iterate_experts())
    }

    pub fn convert_to_submission(self: &Arc<Self>) -> SubmissionInput {
        SubmissionInput {
            base_version: self.base_version,
            tokens: self.tokens.clone(),
            encoding: self.encoding,
            deltas: self.clone(),
        }
    }

    async fn build_submission(self: Arc<Self>) -> Result<ScreenedInput, ClientError> {
        let mut screened = self
            .site
            .screen_submission(self.convert_to_submission(), self.records.clone(), self.withheld.clone())
            .await?;
        let input = &mut screened.input;
        if let Some(privacy) = self.privacy.filter(|_| !input.tokens.0.is_empty()) {
            let (stripes, noise_key) = (self.list_stripes(&input.tokens), self.site.load_noise_key().await?);
            input.deltas =
                privacy.wrap_source(input.deltas.clone(), &self.layout, stripes, noise_key, input.base_version).await?;
        }
        Ok(screened)
    }
}
