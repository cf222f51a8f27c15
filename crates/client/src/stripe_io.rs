//! Where a client reads the stripes of a model or of deltas from, and where it writes weights to.

use moefed_protocol::StripeIndex;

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
