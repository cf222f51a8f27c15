//! A run on an MLflow server, through its REST API.
//!
//! MLflow cannot replace a value. A changed one is logged again at its step, and the later timestamp makes it current.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context as _, Result};
use base64::Engine;
use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{Request, Response, StatusCode, Uri};
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use moefed_platform::process::get_unix_millis;
use moefed_platform::{HttpsOptions, HttpsTransport, Transport};
use moefed_protocol::Settings;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{Points, Run};
use crate::describe::list_settings;
use crate::exit::{ExitStatus, create_error};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// MLflow's limits on one request.
const MAX_BATCH_METRIC_COUNT: usize = 1000;
const MAX_BATCH_PARAMETER_COUNT: usize = 100;
const HISTORY_PAGE_LENGTH: usize = 25_000;
const STUDY_ID_TAG: &str = "moefed_study_id";

#[derive(Serialize, Deserialize)]
struct Metric {
    key: String,
    value: f64,
    timestamp: u64,
    #[serde(default)]
    step: u64,
}

/// MLflow refuses `@`, and a name that is no normalized relative path.
fn convert_name(name: &str) -> String {
    let name = name.replace('@', "_at_");
    let is_normalized = name.split('/').all(|part| !matches!(part, "" | "." | ".."));
    if is_normalized { name } else { name.replace('/', "_") }
}

fn encode_parameter(text: &str) -> impl std::fmt::Display {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}

fn read_authorization() -> Option<String> {
    let [token, username, password] =
        ["TOKEN", "USERNAME", "PASSWORD"].map(|name| std::env::var(format!("MLFLOW_TRACKING_{name}")).ok());
    let credentials = username.zip(password).map(|(username, password)| format!("{username}:{password}"));
    let basic = credentials.map(|it| format!("Basic {}", base64::engine::general_purpose::STANDARD.encode(it)));
    basic.or(token.map(|token| format!("Bearer {token}")))
}

fn get_text(value: &Value) -> Result<String> {
    Ok(value.as_str().context("the response of the MLflow server lacks an id")?.into())
}

struct MlflowApi {
    base_url: String,
    /// `None` for plain HTTP.
    https: Option<HttpsTransport>,
}

impl MlflowApi {
    async fn send_request(&self, request: Request<Bytes>) -> Result<Response<Bytes>> {
        if let Some(transport) = &self.https {
            return Ok(transport.send(request).await?);
        }
        let response = Client::builder(TokioExecutor::new()).build_http().request(request.map(Full::new)).await?;
        let (head, body) = response.into_parts();
        Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
    }

    /// Sends a POST with `body`, or else a GET, whose result is null if the resource does not exist.
    async fn call_method(&self, path: &str, body: Option<Value>) -> Result<Value> {
        let url = format!("{}/api/2.0/mlflow/{path}", self.base_url);
        let request = if body.is_some() { Request::post(&url) } else { Request::get(&url) };
        let request = read_authorization().into_iter().fold(request, |it, value| it.header(AUTHORIZATION, value));
        let contents = body.as_ref().map(Value::to_string).unwrap_or_default();
        let request = request.header(CONTENT_TYPE, "application/json").body(contents.into())?;
        let result = tokio::time::timeout(REQUEST_TIMEOUT, self.send_request(request)).await;
        let response = (result.unwrap_or_else(|elapsed| Err(elapsed.into())))
            .map_err(|error| create_error(ExitStatus::Unavailable, format!("{url}: {error:#}")))?;
        let (status, value) = (response.status(), serde_json::from_slice::<Value>(response.body()).unwrap_or_default());
        if status.is_success() && value.is_object() {
            return Ok(value);
        }
        if body.is_none() && value["error_code"] == "RESOURCE_DOES_NOT_EXIST" {
            return Ok(Value::Null);
        }
        let is_transient = status.is_server_error()
            || status == StatusCode::TOO_MANY_REQUESTS
            || value["error_code"] == "RESOURCE_ALREADY_EXISTS";
        let message = format!("{url}: {status}: {}", value["message"].as_str().unwrap_or("not a response of MLflow"));
        Err(create_error(if is_transient { ExitStatus::Unavailable } else { ExitStatus::Refused }, message))
    }

    async fn fetch_history(&self, run_id: &str, name: &str) -> Result<Vec<Metric>> {
        let (run_id, name) = (encode_parameter(run_id).to_string(), encode_parameter(name).to_string());
        let (mut history, mut token_parameter) = (Vec::new(), String::new());
        loop {
            let query = format!("run_id={run_id}&metric_key={name}&max_results={HISTORY_PAGE_LENGTH}{token_parameter}");
            let page = self.call_method(&format!("metrics/get-history?{query}"), None).await?;
            history.extend(Option::<Vec<Metric>>::deserialize(&page["metrics"])?.into_iter().flatten());
            match page["next_page_token"].as_str().filter(|token| !token.is_empty()) {
                Some(token) => token_parameter = format!("&page_token={}", encode_parameter(token)),
                None => return Ok(history),
            }
        }
    }
}

pub(super) struct MlflowRun {
    api: MlflowApi,
    experiment: String,
    run: Run,
    /// The study's settings, which a new run gets as its parameters.
    parameters: BTreeMap<String, String>,
    /// The run's id and values, unless a failed request has left them unknown.
    contents: Option<(String, Points)>,
}

impl MlflowRun {
    /// Sends no request.
    pub fn new(url: &Uri, experiment: &str, run: Run, settings: &Settings) -> Result<Self> {
        let https = match url.scheme_str() {
            Some("http") => None,
            Some("https") => {
                let ca_file = std::env::var_os("MLFLOW_TRACKING_SERVER_CERT_PATH").map(Into::into);
                Some(HttpsTransport::new(HttpsOptions { ca_file, use_proxy_environment: true, ..Default::default() })?)
            }
            _ => return Err(create_error(ExitStatus::BadInput, format!("--mlflow is {url}, expected an HTTP(S) URL"))),
        };
        let mut parameters = BTreeMap::from_iter(list_settings(settings).map(|[name, value]| (name, value)));
        let is_valid_key = |key: &str| key.len() <= 64 && key.chars().all(|it| it.is_ascii_alphanumeric() || it == '_');
        let config = json!(settings.training_config);
        let entries = config.as_object().into_iter().flatten().filter(|(key, _)| is_valid_key(key));
        parameters.extend(entries.map(|(key, value)| (format!("training_config.{key}"), value.to_string())));
        let api = MlflowApi { base_url: url.to_string().trim_end_matches('/').into(), https };
        Ok(Self { api, experiment: experiment.into(), run, parameters, contents: None })
    }

    /// Returns the id of the study's run, which it creates if necessary, and its values.
    async fn fetch_contents(&self) -> Result<(String, Points)> {
        let path = format!("experiments/get-by-name?experiment_name={}", encode_parameter(&self.experiment));
        let experiment_id = match self.api.call_method(&path, None).await? {
            Value::Null => {
                let body = json!({"name": self.experiment});
                get_text(&self.api.call_method("experiments/create", Some(body)).await?["experiment_id"])?
            }
            response => get_text(&response["experiment"]["experiment_id"])?,
        };
        let filter = format!("tags.{STUDY_ID_TAG} = '{}'", self.run.study_id);
        let body = json!({"experiment_ids": [experiment_id], "filter": filter, "order_by": ["start_time ASC"]});
        let mut run = self.api.call_method("runs/search", Some(body)).await?["runs"][0].clone();
        if run.is_null() {
            let body = json!({
                "experiment_id": experiment_id, "run_name": self.run.name, "start_time": get_unix_millis(),
                "tags": [{"key": STUDY_ID_TAG, "value": self.run.study_id}]
            });
            run = self.api.call_method("runs/create", Some(body)).await?["run"].clone();
        }
        let run_id = get_text(&run["info"]["run_id"])?;
        if run["data"]["params"][0].is_null() {
            let parameters = self.parameters.iter().map(|(key, value)| json!({"key": key, "value": value}));
            let body = json!({"run_id": run_id, "params": Vec::from_iter(parameters.take(MAX_BATCH_PARAMETER_COUNT))});
            self.api.call_method("runs/log-batch", Some(body)).await?;
        }
        let latest_metrics = run["data"]["metrics"].as_array().into_iter().flatten();
        let mut history = Vec::new();
        for name in BTreeSet::from_iter(latest_metrics.filter_map(|metric| metric["key"].as_str())) {
            history.extend(self.api.fetch_history(&run_id, name).await?);
        }
        history.sort_by_key(|metric| metric.timestamp);
        Ok((run_id, history.into_iter().map(|metric| ((metric.step, metric.key), metric.value)).collect()))
    }

    pub async fn write_points(&mut self, points: &Points) -> Result<()> {
        let (run_id, mut written) = match self.contents.take() {
            Some(contents) => contents,
            None => self.fetch_contents().await?,
        };
        let mut changes = Points::from_iter(points.iter().map(|((step, name), it)| ((*step, convert_name(name)), *it)));
        changes.retain(|key, value| written.insert(key.clone(), *value) != Some(*value));
        let timestamp = get_unix_millis();
        let metrics =
            Vec::from_iter(changes.into_iter().map(|((step, key), value)| Metric { key, value, timestamp, step }));
        for batch in metrics.chunks(MAX_BATCH_METRIC_COUNT) {
            self.api.call_method("runs/log-batch", Some(json!({"run_id": run_id, "metrics": batch}))).await?;
        }
        self.contents = Some((run_id, written));
        Ok(())
    }
}
