//! Definitions and results of noisy statistics, as JSON text.

use moefed_protocol::ApiError;
use moefed_protocol::statistics::{Statistic, StatisticDefinition};
use pyo3::prelude::*;
use serde::de::DeserializeOwned;

use crate::error::InvalidInputError;

pub fn parse_statistics<T: DeserializeOwned>(text: &str) -> PyResult<T> {
    let create_error = |error| InvalidInputError::new_err(format!("a statistic's numbers must be finite ({error})"));
    serde_json::from_str(text).map_err(create_error)
}

fn convert_api_error(error: ApiError) -> PyErr {
    InvalidInputError::new_err(error.message)
}

/// Also validates the definition.
#[pyfunction]
pub fn count_sums(definition: &str) -> PyResult<usize> {
    let definition: StatisticDefinition = parse_statistics(definition)?;
    definition.validate().map(|()| definition.count_sums()).map_err(convert_api_error)
}

#[pyfunction]
pub fn encode_scores(edges: Vec<f64>, records: Vec<(f64, f64)>) -> PyResult<Vec<f32>> {
    moefed_protocol::statistics::encode_scores(&edges, &records).map_err(convert_api_error)
}

#[pyfunction]
pub fn list_statistic_rows(statistic: &str) -> PyResult<String> {
    let statistic: Statistic = parse_statistics(statistic)?;
    statistic.validate().map(|()| serde_json::json!(statistic.list_rows()).to_string()).map_err(convert_api_error)
}
