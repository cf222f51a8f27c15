//! Where a client reads the stripes of a model or of deltas from, and where it writes weights to.

use futures::{Stream, StreamExt, TryStreamExt};
use moefed_platform::process::get_core_count;
use moefed_protocol::{ModelLayout, StripeIndex};

use crate::ClientError;

/// Bounds the f32 bytes of the stripes in progress. Each needs about three buffers of its size.
const PARALLEL_STRIPE_BYTES: usize = 16 << 20;

/// Called from several threads at once, in any order, and possibly more than once for a stripe.
pub trait StripeSource: Send + Sync {
    /// Fills `output`, whose length is the stripe's parameter count.
    fn read_stripe(&self, stripe: StripeIndex, output: &mut [f32]) -> Result<(), String>;

    /// Gives the same values as [`Self::read_stripe`]. `base` is the stripe of the submission's base version, if the
    /// client has read it anyway, so that a source that subtracts the base need not read it again.
    fn read_deltas(&self, stripe: StripeIndex, _base: Option<&[f32]>, output: &mut [f32]) -> Result<(), String> {
        self.read_stripe(stripe, output)
    }

    /// Returns whether another process could supply the same deltas after a crash. If not, none of them is sent before
    /// all are in the spool.
    fn is_reproducible(&self) -> bool {
        true
    }

    /// Returns, for a model that is imported, the blocks of the files that its layout lists.
    fn get_file_blocks(&self) -> &[Vec<u8>] {
        &[]
    }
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

/// Runs `process` on as many `items` at once as the cores and the memory bound allow, each item standing for one
/// stripe. Results are in input order.
pub(crate) fn stream_stripes<T, F: Future>(
    layout: &ModelLayout,
    items: Vec<T>,
    process: impl FnMut(T) -> F,
) -> impl Stream<Item = F::Output> {
    let max_stripe_bytes = layout.get_spec().striping.max_stripe_bytes as usize;
    // With one item a core, a core that finishes out of order would wait for the oldest item.
    let concurrency = (2 * get_core_count()).min(PARALLEL_STRIPE_BYTES / max_stripe_bytes);
    futures::stream::iter(items).map(process).buffered(concurrency)
}

/// Collects the results of [`stream_stripes`], and stops at the first error.
pub(crate) async fn map_stripes<S, T, F: Future<Output = crate::Result<T>>>(
    layout: &ModelLayout,
    stripes: Vec<S>,
    process: impl FnMut(S) -> F,
) -> crate::Result<Vec<T>> {
    stream_stripes(layout, stripes, process).try_collect().await
}
