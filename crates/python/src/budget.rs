//! The functions of [`moefed_client::budget`]. Each takes its arguments as one JSON array, and returns JSON.

use moefed_client::budget::{Planner, RoutingHistory};
use pyo3::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::InvalidInputError;

fn call_with_json<A: DeserializeOwned, T: Serialize>(arguments: &str, call: impl FnOnce(A) -> T) -> PyResult<String> {
    let result = serde_json::from_str(arguments).and_then(|arguments| serde_json::to_string(&call(arguments)));
    result.map_err(|error| InvalidInputError::new_err(format!("invalid input of the planner: {error}")))
}

#[pyfunction]
pub fn plan_upload(arguments: &str) -> PyResult<String> {
    call_with_json(arguments, |(planner, round, demand)| Planner::plan_upload(&planner, &round, &demand))
}

#[pyfunction]
pub fn plan_release(arguments: &str) -> PyResult<String> {
    call_with_json(arguments, |(planner, round, demand)| Planner::plan_release(&planner, &round, &demand))
}

#[pyfunction]
pub fn plan_background_download(arguments: &str) -> PyResult<String> {
    call_with_json(arguments, |(planner, round, seconds)| Planner::plan_background_download(&planner, &round, seconds))
}

#[pyfunction]
pub fn plan_download(arguments: &str) -> PyResult<String> {
    call_with_json(arguments, |(planner, round, demand)| Planner::plan_download(&planner, &round, &demand))
}

#[pyfunction]
pub fn select_weights_format(arguments: &str) -> PyResult<String> {
    call_with_json(arguments, |(planner, round, experts): (Planner, _, Vec<_>)| {
        planner.select_weights_format(&round, &experts)
    })
}

#[pyfunction]
pub fn record_routing(arguments: &str) -> PyResult<String> {
    call_with_json(arguments, |(mut history, tokens, working_set, served_experts): (RoutingHistory, _, _, _)| {
        history.record_round(&tokens, &working_set, &served_experts);
        history
    })
}
