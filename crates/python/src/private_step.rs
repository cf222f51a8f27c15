//! The noise and the charge of a private step or evaluation.

use std::ffi::c_int;

use parking_lot::Mutex;
use pyo3::buffer::{Element, PyBuffer};
use pyo3::ffi;
use pyo3::prelude::*;

use crate::error::InvalidInputError;

fn create_consumed_error() -> PyErr {
    InvalidInputError::new_err("a sum gets its noise once, and a charge is committed once")
}

/// Takes a `training_config` as JSON, and returns its checked keys of the private loop.
#[pyfunction]
pub fn read_private_settings(config: &str) -> PyResult<String> {
    let config = serde_json::from_str(config).map_err(|error| InvalidInputError::new_err(error.to_string()))?;
    let settings = moefed_protocol::private_settings::read_private_settings(config);
    Ok(serde_json::json!(settings.map_err(|error| InvalidInputError::new_err(error.message))?).to_string())
}

#[pyfunction]
pub fn compute_max_norm(cost_share: f64, cost: u64) -> f64 {
    moefed_client::compute_max_norm(cost_share, cost)
}

/// Returns the address of a contiguous array's elements. `PyBuffer` has checked their type and alignment.
fn locate_elements<T: Element>(buffer: &PyBuffer<T>) -> *mut [T] {
    assert!(buffer.is_c_contiguous() && !buffer.readonly(), "the array is not contiguous and writable");
    let start = std::ptr::NonNull::new(buffer.buf_ptr().cast()).unwrap_or(std::ptr::NonNull::dangling());
    std::ptr::slice_from_raw_parts_mut(start.as_ptr(), buffer.item_count())
}

/// The sum has the precision of f64.
#[pyfunction]
pub fn sum_squares(py: Python<'_>, values: PyBuffer<f32>) -> f64 {
    // SAFETY: `values` keeps the array alive, and the step that owns it waits for this call.
    let values = unsafe { &*locate_elements(&values) };
    py.detach(|| moefed_merge::sum_squares(values))
}

/// Adds `steps` to the decayed `velocities`, and replaces them by Nesterov's steps.
#[pyfunction]
pub fn apply_momentum(py: Python<'_>, steps: PyBuffer<f32>, velocities: PyBuffer<f32>, momentum: f32) {
    // SAFETY: as in `sum_squares`. The velocities are arrays of their own.
    let (steps, velocities) = unsafe { (&mut *locate_elements(&steps), &mut *locate_elements(&velocities)) };
    assert_eq!(steps.len(), velocities.len());
    py.detach(|| {
        for (step, velocity) in steps.iter_mut().zip(velocities) {
            *velocity = *step + momentum * *velocity;
            *step += momentum * *velocity;
        }
    });
}

/// Lends its values to NumPy, which may change them.
#[pyclass(module = "moefed._native")]
struct FloatBuffer(Vec<f32>);

#[pymethods]
impl FloatBuffer {
    unsafe fn __getbuffer__(mut buffer: PyRefMut<'_, Self>, view: *mut ffi::Py_buffer, flags: c_int) -> PyResult<()> {
        let (data, byte_count) = (buffer.0.as_mut_ptr().cast(), size_of_val(&buffer.0[..]) as isize);
        // SAFETY: the interpreter passes a valid `view`, which keeps `buffer` alive. No other code accesses the vector.
        match unsafe { ffi::PyBuffer_FillInfo(view, buffer.as_ptr(), data, byte_count, 0, flags) } {
            0 => Ok(()),
            _ => Err(PyErr::fetch(buffer.py())),
        }
    }
}

/// `None` once it is finished.
#[pyclass(module = "moefed._native")]
pub struct NoisySumBuilder(Option<moefed_client::NoisySumBuilder>);

#[pymethods]
impl NoisySumBuilder {
    fn add_values(&mut self, py: Python<'_>, values: PyBuffer<i64>) -> PyResult<()> {
        let builder = self.0.as_mut().ok_or_else(create_consumed_error)?;
        // SAFETY: `values` keeps the array alive. The worker writes it again only after this call.
        let sums = unsafe { &*locate_elements(&values) };
        py.detach(|| builder.add_values(sums));
        Ok(())
    }

    /// Returns float32 values and the deviation of their noise.
    fn finish(&mut self, py: Python<'_>) -> PyResult<(FloatBuffer, f64)> {
        let builder = self.0.take().ok_or_else(create_consumed_error)?;
        let deviation = builder.get_deviation();
        Ok((FloatBuffer(py.detach(|| builder.finish())), deviation))
    }
}

#[pyclass(frozen, module = "moefed._native")]
pub struct Charge {
    /// `None` once it is committed.
    charge: Mutex<Option<moefed_client::Charge>>,
    #[pyo3(get)]
    budget: u64,
    #[pyo3(get)]
    step_number: u32,
    #[pyo3(get)]
    is_first_campaign: bool,
    #[pyo3(get)]
    estimates: String,
}

impl Charge {
    pub fn new(charge: moefed_client::Charge) -> Self {
        Self {
            budget: charge.budget,
            step_number: charge.campaign.step_count,
            is_first_campaign: !charge.campaign.has_predecessor,
            estimates: charge.campaign.estimates.clone(),
            charge: Mutex::new(Some(charge)),
        }
    }

    fn access_charge<T>(&self, function: impl FnOnce(&mut moefed_client::Charge) -> T) -> PyResult<T> {
        self.charge.lock().as_mut().map(function).ok_or_else(create_consumed_error)
    }

    pub fn take_charge(&self) -> PyResult<moefed_client::Charge> {
        self.charge.lock().take().ok_or_else(create_consumed_error)
    }
}

#[pymethods]
impl Charge {
    #[getter]
    fn get_costs(&self) -> PyResult<Vec<u64>> {
        self.access_charge(|charge| charge.costs.clone())
    }

    /// Returns the least and the greatest cost that a patient can have. Neither depends on the patients.
    fn get_cost_range(&self) -> PyResult<(u64, u64)> {
        self.access_charge(|charge| (charge.min_cost, charge.max_cost))
    }

    fn multiply_costs(&self, factor: u32) -> PyResult<()> {
        self.access_charge(|charge| charge.multiply_costs(factor))
    }

    /// The commit stores `estimates` for the campaign's next step.
    fn store_estimates(&self, estimates: String) -> PyResult<()> {
        self.access_charge(|charge| charge.campaign.estimates = estimates)
    }

    /// The commit ends the campaign's steps.
    fn end_campaign(&self) -> PyResult<()> {
        self.access_charge(|charge| charge.campaign.end_steps())
    }

    fn start_sum(&self, length: usize, cost_share: f64) -> PyResult<NoisySumBuilder> {
        self.access_charge(|charge| NoisySumBuilder(Some(charge.start_sum(length, cost_share))))
    }
}
