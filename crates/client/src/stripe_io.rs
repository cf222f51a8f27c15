//! Where a client reads the stripes of a model or of deltas from, and where it writes weights to.

use futures::{StreamExt, TryStreamExt};
use moefed_platform::process::get_core_count;
use moefed_protocol::{ModelLayout, StripeIndex};

use crate::ClientError;

/// Bounds the f32 bytes of the stripes in progress. Each needs about three buffers of its size.
const PARALLEL_STRIPE_BYTES: usize = 16 << 20;

/// Called from several threads at once, in any order, and possibly more than once for a stripe.
pub trait StripeSource: Send + Sync {
    /// Fills `output`, whose length is the stripe's parameter count.
    fn read_stripe(&self, stripe: StripeIndex, output: &mut [f32]) -> Result<(), String>;
}

/// Called from several threads at once, in any order.
pub trait StripeSink: Send + Sync {
    fn write_stripe(&self, stripe: StripeIndex, weights: &[f32]) -> Result<(), String>;
}

impl<F: Fn(StripeIndex, &mut [f32]) -> Result<(), String> + Send + Sync> StripeSource for F {
    fn read_stripe(&self, stripe: StripeIndex, output: &mut [f32]) -> Result<(), String> {
        self(stripe, output)
    }
}

impl<F: Fn(StripeIndex, &[f32]) -> Result<(), String> + Send + Sync> StripeSink for F {
    fn write_stripe(&self, stripe: StripeIndex, weights: &[f32]) -> Result<(), String> {
        self(stripe, weights)
    }
}

/// Returns the values of `stripe`. A source that fails was given bad input.
pub(crate) fn read_source(
    source: &dyn StripeSource,
    layout: &ModelLayout,
    stripe: StripeIndex,
) -> crate::Result<Vec<f32>> {
    let mut values = vec![0.0; layout.get_stripe(stripe).parameter_count];
    source.read_stripe(stripe, &mut values).map_err(ClientError::InvalidInput)?;
    Ok(values)
}

/// Runs `process` on as many stripes at once as the cores and the memory bound allow. Results are in input order.
pub(crate) async fn map_stripes<T, F: Future<Output = crate::Result<T>>>(
    layout: &ModelLayout,
    stripes: Vec<StripeIndex>,
    process: impl FnMut(StripeIndex) -> F,
) -> crate::Result<Vec<T>> {
    let max_stripe_bytes = layout.get_spec().striping.max_stripe_bytes as usize;
    let concurrency = get_core_count().min(PARALLEL_STRIPE_BYTES / max_stripe_bytes);
    futures::stream::iter(stripes).map(process).buffered(concurrency).try_collect().await
}
