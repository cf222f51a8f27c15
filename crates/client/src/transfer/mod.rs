//! The policy of transfers. Nothing here does I/O or reads a clock: [`crate::connection`] is the driver, and passes the time.

pub(crate) mod hedging;
pub(crate) mod link_estimate;
pub(crate) mod link_rate;
#[cfg(test)]
mod tests;
pub(crate) mod window;
pub(crate) mod zones;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    Upload,
    Download,
}
