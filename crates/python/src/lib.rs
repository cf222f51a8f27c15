//! `moefed._native`: blocking wrappers of [`moefed_client::Site`] for the Python package in python/moefed.
//!
//! Tensors cross the boundary as buffers, without a copy, and everything else as JSON text.
//! python/moefed/_native.pyi declares this module's interface.

mod budget;
mod buffer;
mod error;
mod floors;
mod input;
mod layout;
mod log;
mod privacy;
mod private_step;
mod site;
mod statistics;
mod task;

/// glibc returns each stripe's buffers to the kernel, and their page faults took a quarter of a submission's CPU time.
/// Tuning glibc would change the whole process; this allocator serves only this module. See journal/python-package.md.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::budget::{
        plan_background_download, plan_download, plan_release, plan_upload, record_routing, select_weights_format,
    };
    #[pymodule_export]
    use crate::floors::Floors;
    #[pymodule_export]
    use crate::private_step::{
        Charge, NoisySumBuilder, apply_momentum, compute_max_norm, read_private_settings, sum_squares,
    };
    #[pymodule_export]
    use crate::site::{Site, Submission};
    #[pymodule_export]
    use crate::statistics::{count_sums, encode_scores, list_statistic_rows};
    #[pymodule_export]
    use crate::task::Task;
}
