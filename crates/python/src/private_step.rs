//! The bounded sums and the charge of a private step or evaluation.

use parking_lot::Mutex;
use pyo3::buffer::PyBuffer;
use pyo3::prelude::*;
use pyo3::types::{PyByteArray, PyBytes};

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

/// `None` once it has its noise.
#[pyclass(module = "moefed._native")]
pub struct BoundedSum(Option<moefed_client::BoundedSum>);

#[pymethods]
impl BoundedSum {
    #[new]
    fn new(length: usize, cost_share: f64, min_norm: f64) -> Self {
        Self(Some(moefed_client::BoundedSum::new(length, cost_share, min_norm)))
    }

    #[pyo3(signature = (cost, segments, weight = 1.0))]
    fn add_patient(
        &mut self,
        py: Python<'_>,
        cost: u64,
        segments: Vec<(usize, PyBuffer<f32>)>,
        weight: f64,
    ) -> PyResult<()> {
        let sum = self.0.as_mut().ok_or_else(create_consumed_error)?;
        let slices = Vec::from_iter(segments.iter().map(|(offset, buffer)| {
            assert!(buffer.is_c_contiguous(), "a segment is not contiguous");
            // SAFETY: `PyBuffer` has checked the type and the alignment, and keeps the array alive. The arrays are one
            // patient's results, which nothing else holds.
            (*offset, unsafe { std::slice::from_raw_parts(buffer.buf_ptr().cast::<f32>(), buffer.item_count()) })
        }));
        py.detach(|| sum.add_patient(cost, &slices, weight));
        Ok(())
    }

    /// Returns the exact sum, for `add_values` in the process that adds the noise.
    fn export_values<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyBytes>> {
        Ok(PyBytes::new(py, bytemuck::cast_slice(&self.0.as_ref().ok_or_else(create_consumed_error)?.values)))
    }

    fn add_values(&mut self, buffer: PyBuffer<u8>) -> PyResult<()> {
        assert!(buffer.is_c_contiguous(), "the values are not contiguous");
        // SAFETY: `PyBuffer` keeps the bytes alive. They are the worker's reply, which nothing writes any more.
        let values = unsafe { std::slice::from_raw_parts(buffer.buf_ptr().cast::<u8>(), buffer.item_count()) };
        let sums = &mut self.0.as_mut().ok_or_else(create_consumed_error)?.values;
        if values.len() != size_of_val(&sums[..]) {
            return Err(InvalidInputError::new_err("the values have another length than the sum"));
        }
        let pairs = sums.iter_mut().zip(values.as_chunks().0);
        pairs.for_each(|(sum, bytes)| *sum = sum.wrapping_add(i64::from_ne_bytes(*bytes)));
        Ok(())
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

    /// Returns float32 values and the deviation of their noise.
    fn add_noise<'py>(&self, py: Python<'py>, sum: &mut BoundedSum) -> PyResult<(Bound<'py, PyByteArray>, f64)> {
        let sum = sum.0.take().ok_or_else(create_consumed_error)?;
        let (values, deviation) = py.detach(|| self.access_charge(|charge| charge.add_noise(sum)))?;
        Ok((PyByteArray::new(py, bytemuck::cast_slice(&values)), deviation))
    }
}
