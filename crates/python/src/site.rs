//! The site client. Each site owns its runtime, so closing it cancels its calls and releases its state directory.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use moefed_client::{ClientError, ClientOptions, PreparedSubmission, check_exact_release, load_site_config};
use moefed_platform::LinkShape;
use moefed_protocol::evaluation::{EvaluationQuery, MetricReport};
use moefed_protocol::{ExpertIndex, ModelLayout, StripeIndex, Version};
use parking_lot::Mutex;
use pyo3::prelude::*;
use serde::Serialize;
use tokio::runtime::Runtime;

use crate::buffer::{ArrayBuffer, ReadScope};
use crate::error::{InvalidInputError, convert_error, create_closed_error, parse_variant};
use crate::floors::Floors;
use crate::input::{Input, InputArgument};
use crate::layout::describe_layout;
use crate::log::ClientLog;
use crate::private_step::Charge;
use crate::statistics::parse_statistics;
use crate::task::{Call, OwnerProcess, Task};

/// The async workers only move bytes; encoding and file access run on the blocking pool.
const WORKER_THREAD_COUNT: usize = 4;

#[pyclass(frozen, weakref, module = "moefed._native")]
pub struct Site {
    /// `None` once closed. The lock is never held while waiting.
    state: Mutex<Option<(Runtime, moefed_client::Site)>>,
    log: Arc<ClientLog>,
    owner: OwnerProcess,
    config_path: PathBuf,
}

/// A spooled submission. Its upload can be started again after a failure.
#[pyclass(frozen, module = "moefed._native")]
pub struct Submission {
    prepared: Mutex<PreparedSubmission>,
    #[pyo3(get)]
    encoded_bytes: u64,
}

impl From<PreparedSubmission> for Submission {
    fn from(prepared: PreparedSubmission) -> Self {
        Self { encoded_bytes: prepared.get_encoded_bytes(), prepared: Mutex::new(prepared) }
    }
}

fn encode_json(value: impl Serialize) -> String {
    serde_json::to_string(&value).expect("wire types serialize as JSON")
}

fn collect_experts(experts: Vec<u32>) -> BTreeSet<ExpertIndex> {
    experts.into_iter().map(ExpertIndex).collect()
}

fn list_indexes(experts: Vec<ExpertIndex>) -> Vec<u32> {
    experts.into_iter().map(|expert| expert.0).collect()
}

impl Site {
    fn start_call<T: Send + 'static, F: Future<Output = Result<T, ClientError>> + Send + 'static>(
        &self,
        create_future: impl FnOnce(moefed_client::Site) -> F,
    ) -> PyResult<Call<T>> {
        self.owner.check_is_current()?;
        let state = self.state.lock();
        let (runtime, site) = state.as_ref().ok_or_else(create_closed_error)?;
        Ok(Call::start(runtime, self.log.clone(), create_future(site.clone())))
    }

    /// Returns `None` in a forked child, where dropping the runtime would wait for threads that do not exist.
    fn take_state(&self) -> Option<(Runtime, moefed_client::Site)> {
        let (runtime, site) = self.state.lock().take()?;
        if self.owner.is_current() {
            return Some((runtime, site));
        }
        std::mem::forget(runtime);
        site.discard_after_fork();
        None
    }

    fn fetch_layout(&self, py: Python<'_>) -> PyResult<Arc<ModelLayout>> {
        self.start_call(|site| async move { site.get_layout().await })?.wait(py)
    }

    /// Reads the kit again, so that a lowered budget applies without a restart.
    fn reload_budget(&self, py: Python<'_>) -> PyResult<()> {
        let config_path = self.config_path.clone();
        let call = self.start_call(|site| async move {
            if config_path.is_file() {
                site.lower_budget(&load_site_config(&config_path)?.privacy).await
            } else {
                Ok(())
            }
        });
        call?.wait(py)
    }

    fn get_client(&self) -> PyResult<moefed_client::Site> {
        self.owner.check_is_current()?;
        Ok(self.state.lock().as_ref().ok_or_else(create_closed_error)?.1.clone())
    }
}

#[pymethods]
impl Site {
    #[new]
    #[pyo3(signature = (config_path, timeout, weights_format, uplink_mbps, downlink_mbps, study = None))]
    fn connect(
        py: Python<'_>,
        config_path: PathBuf,
        timeout: Duration,
        weights_format: &str,
        uplink_mbps: Option<f64>,
        downlink_mbps: Option<f64>,
        study: Option<String>,
    ) -> PyResult<Self> {
        let log = Arc::new(ClientLog::default());
        let options = ClientOptions {
            timeout,
            observer: Some(log.clone()),
            weights_format: parse_variant("weights_format", weights_format)?,
            ..ClientOptions::default()
        };
        let link_shape = LinkShape { uplink_mbps, downlink_mbps, ..LinkShape::default() };
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(WORKER_THREAD_COUNT)
            .on_thread_start(log.create_thread_hook())
            .enable_all()
            .build()?;
        let absolute_path = std::path::absolute(&config_path)?;
        let connect =
            async move { moefed_client::Site::connect_to_study(&config_path, study, options, link_shape).await };
        let site = Call::start(&runtime, log.clone(), connect).wait(py)?;
        Ok(Self {
            state: Mutex::new(Some((runtime, site))),
            log,
            owner: OwnerProcess::get_current(),
            config_path: absolute_path,
        })
    }

    fn close(&self, py: Python<'_>) {
        let state = self.take_state();
        // The runtime waits for its threads, and a thread needs the GIL to release a buffer.
        py.detach(|| drop(state));
    }

    fn get_layout(&self, py: Python<'_>) -> PyResult<String> {
        Ok(encode_json(describe_layout(&*self.fetch_layout(py)?)))
    }

    fn get_floors(&self, py: Python<'_>) -> PyResult<Floors> {
        self.start_call(|site| async move { site.get_floors().await })?.wait(py).map(Floors)
    }

    fn get_privacy_mode(&self) -> PyResult<String> {
        Ok(self.get_client()?.get_privacy_config().get_mode().to_string())
    }

    fn check_exact_release(&self, subject: &str) -> PyResult<()> {
        check_exact_release(self.get_client()?.get_privacy_config(), subject).map_err(|error| convert_error(&error))
    }

    fn compute_keyed_hashes(&self, values: &[u8]) -> PyResult<Vec<u8>> {
        Ok(bytemuck::pod_collect_to_vec(
            &self.get_client()?.compute_keyed_hashes(&bytemuck::pod_collect_to_vec(values)),
        ))
    }

    fn get_uplink_rate(&self) -> PyResult<Option<f64>> {
        Ok(self.get_client()?.get_link_rates().uplink_bytes_per_second)
    }

    fn get_downlink_rate(&self) -> PyResult<Option<f64>> {
        Ok(self.get_client()?.get_link_rates().downlink_bytes_per_second)
    }

    fn get_first_version(&self, py: Python<'_>) -> PyResult<u64> {
        self.fetch_layout(py)?;
        Ok(self.get_client()?.get_first_version().0)
    }

    fn get_name(&self) -> PyResult<String> {
        Ok(self.get_client()?.get_name().into())
    }

    fn get_study(&self) -> PyResult<String> {
        Ok(self.get_client()?.get_study().into())
    }

    fn get_state_directory(&self) -> PyResult<PathBuf> {
        Ok(self.get_client()?.get_state_directory().into())
    }

    fn measure_uplink(&self, py: Python<'_>) -> PyResult<()> {
        self.start_call(|site| async move { site.measure_uplink().await })?.wait(py)
    }

    fn measure_encoded_bytes(&self, deltas: &[u8], base: &[u8], encoding: &str) -> PyResult<usize> {
        let [deltas, base] = [deltas, base].map(bytemuck::pod_collect_to_vec);
        Ok(self.get_client()?.measure_encoded_bytes(&deltas, &base, parse_variant("encoding", encoding)?))
    }

    fn list_missing_experts(&self, py: Python<'_>) -> PyResult<Vec<u32>> {
        self.start_call(|site| async move { site.list_missing_experts().await })?.wait(py).map(list_indexes)
    }

    fn list_outdated_experts(&self, py: Python<'_>, version: u64) -> PyResult<Vec<u32>> {
        let call = self.start_call(|site| async move { site.list_outdated_experts(Version(version)).await });
        call?.wait(py).map(list_indexes)
    }

    fn start_round_query(this: Py<Self>, min_version: u64) -> PyResult<Task> {
        let query = |site: moefed_client::Site| async move {
            let round = site.wait_for_version(Version(min_version)).await?;
            let mut fields = serde_json::json!(round);
            fields["duration_seconds"] = round.get_duration().as_secs_f64().into();
            Ok(fields.to_string())
        };
        Ok(Task { call: this.get().start_call(query)?, _site: this })
    }

    fn sync(
        &self,
        py: Python<'_>,
        min_version: u64,
        experts: Option<Vec<u32>>,
        weights_format: &str,
    ) -> PyResult<String> {
        let (experts, format) = (experts.map(collect_experts), parse_variant("weights_format", weights_format)?);
        let call =
            self.start_call(
                |site| async move { site.sync_in_format(Version(min_version), experts.as_ref(), format).await },
            );
        call?.wait(py).map(encode_json)
    }

    fn get_synced_format(&self) -> PyResult<String> {
        Ok(encode_json(self.get_client()?.get_synced_format()))
    }

    fn fetch_experts(&self, py: Python<'_>, version: u64, experts: Vec<u32>) -> PyResult<String> {
        let experts = collect_experts(experts);
        let call = self.start_call(|site| async move { site.fetch_experts(Version(version), &experts).await });
        call?.wait(py).map(encode_json)
    }

    fn start_background_download(this: Py<Self>, version: u64, plan: &str) -> PyResult<Task> {
        let plan = serde_json::from_str(plan).map_err(|error| InvalidInputError::new_err(error.to_string()))?;
        let download = |site: moefed_client::Site| async move {
            site.download_in_background(Version(version), plan).await.map(encode_json)
        };
        Ok(Task { call: this.get().start_call(download)?, _site: this })
    }

    fn keep_whole_version(&self) -> PyResult<()> {
        self.get_client().map(|site| site.keep_whole_version())
    }

    fn get_whole_version(&self, py: Python<'_>) -> PyResult<Option<u64>> {
        Ok(self.start_call(|site| async move { site.get_whole_version().await })?.wait(py)?.map(|version| version.0))
    }

    fn identify_stripes(&self, version: Option<u64>, stripes: Vec<u32>) -> PyResult<Option<String>> {
        let stripes = Vec::from_iter(stripes.into_iter().map(StripeIndex));
        Ok(self.get_client()?.identify_stripes(version.map(Version), &stripes).map(|hash| hash.to_string()))
    }

    /// Fills `output` with the concatenation of `stripes`. Without `version`, reads the newest weights in the cache, and
    /// returns false if it lacks a stripe.
    fn read_stripes(
        &self,
        py: Python<'_>,
        version: Option<u64>,
        stripes: Vec<u32>,
        output: &Bound<'_, PyAny>,
    ) -> PyResult<bool> {
        let layout = self.fetch_layout(py)?;
        let (mut offsets, mut byte_count) = (BTreeMap::new(), 0);
        for stripe in stripes.into_iter().map(StripeIndex) {
            offsets.insert(stripe, byte_count);
            byte_count += layout.get_stripe(stripe).get_f32_bytes();
        }
        let (output, stripes) = (ArrayBuffer::export(output, byte_count as u64)?, offsets.keys().copied().collect());
        let write_stripe = move |stripe: StripeIndex, weights: &[f32]| {
            output.write_bytes(offsets[&stripe], bytemuck::cast_slice(weights));
            Ok(())
        };
        self.start_call(|site| async move {
            match version {
                Some(version) => site.export(Version(version), stripes, Arc::new(write_stripe)).await.map(|()| true),
                None => site.export_cached(stripes, Arc::new(write_stripe)).await,
            }
        })?
        .wait(py)
    }

    fn submit(&self, py: Python<'_>, input: InputArgument<'_>) -> PyResult<String> {
        let scope = ReadScope::new(py);
        let input = Input::new(self.get_client()?, self.fetch_layout(py)?, input, &scope)?;
        let submit = input.run_submission(|site, input| async move { site.submit(input).await });
        self.start_call(|_| submit)?.wait(py).map(|(receipt, withheld)| encode_json((receipt, withheld.tensors)))
    }

    fn prepare(
        &self,
        py: Python<'_>,
        input: InputArgument<'_>,
    ) -> PyResult<(Option<Submission>, BTreeMap<String, String>)> {
        let scope = ReadScope::new(py);
        let input = Input::new(self.get_client()?, self.fetch_layout(py)?, input, &scope)?;
        let prepare = input.run_submission(|site, input| async move { site.prepare_and_start_upload(input).await });
        let (prepared, withheld) = self.start_call(|_| prepare)?.wait(py)?;
        Ok((prepared.map(Submission::from), withheld.tensors))
    }

    fn witness_charges(&self, py: Python<'_>) -> PyResult<String> {
        self.start_call(|site| async move { site.witness_charges().await })?.wait(py).map(encode_json)
    }

    fn require_witness(&self, py: Python<'_>) -> PyResult<()> {
        self.start_call(|site| async move { site.require_witness().await })?.wait(py)
    }

    fn plan_charge(&self, py: Python<'_>, terms: &str, identifiers: Vec<Vec<u8>>) -> PyResult<Option<Charge>> {
        let terms = serde_json::from_str(terms).map_err(|error| InvalidInputError::new_err(error.to_string()))?;
        self.reload_budget(py)?;
        Ok(self
            .start_call(|site| async move { site.plan_charge(terms, identifiers).await })?
            .wait(py)?
            .map(Charge::new))
    }

    /// Also returns the round's duration in seconds.
    fn list_uncharged_statistics(&self, py: Python<'_>, definitions: &str) -> PyResult<(Vec<String>, f64)> {
        let definitions = parse_statistics(definitions)?;
        let call = self.start_call(|site| async move {
            let names = site.list_uncharged_statistics(&definitions).await?;
            Ok((names, site.get_last_round().map(|round| round.get_duration()).unwrap_or_default().as_secs_f64()))
        });
        call?.wait(py)
    }

    fn plan_statistics(
        &self,
        py: Python<'_>,
        budget_share: f64,
        statistic_count: u32,
        identifiers: Vec<Vec<u8>>,
    ) -> PyResult<Option<Charge>> {
        self.reload_budget(py)?;
        let call = self
            .start_call(|site| async move { site.plan_statistics(budget_share, statistic_count, identifiers).await });
        Ok(call?.wait(py)?.map(Charge::new))
    }

    fn charge_statistics(
        &self,
        py: Python<'_>,
        charge: &Charge,
        definitions: &str,
        values: BTreeMap<String, Vec<f64>>,
    ) -> PyResult<()> {
        let (definitions, charge) = (parse_statistics(definitions)?, charge.take_charge()?);
        self.start_call(|site| async move { site.charge_statistics(charge, &definitions, values).await })?.wait(py)
    }

    /// Returns the rows of each statistic.
    fn send_statistics(&self, py: Python<'_>, definitions: &str) -> PyResult<String> {
        let definitions = parse_statistics(definitions)?;
        let statistics = self.start_call(|site| async move { site.send_statistics(&definitions).await })?.wait(py)?;
        Ok(encode_json(BTreeMap::from_iter(statistics.iter().map(|(name, statistic)| (name, statistic.list_rows())))))
    }

    fn hold_charges(&self, py: Python<'_>) -> PyResult<()> {
        self.start_call(|site| async move { site.hold_charges().await })?.wait(py)
    }

    fn release_charges(&self, py: Python<'_>) -> PyResult<()> {
        self.start_call(|site| async move { site.release_charges().await })?.wait(py)
    }

    #[pyo3(signature = (input, charge, gradient_deviation, delta_deviation, statistics = "{}"))]
    fn prepare_private_step(
        &self,
        py: Python<'_>,
        input: InputArgument<'_>,
        charge: &Charge,
        gradient_deviation: f32,
        delta_deviation: f32,
        statistics: &str,
    ) -> PyResult<Submission> {
        let statistics =
            serde_json::from_str(statistics).map_err(|error| InvalidInputError::new_err(error.to_string()))?;
        let (scope, charge) = (ReadScope::new(py), charge.take_charge()?);
        let input = Input::new(self.get_client()?, self.fetch_layout(py)?, input, &scope)?.convert_to_submission();
        let call = self.start_call(|site| async move {
            site.prepare_private_step(input, charge, gradient_deviation, delta_deviation, statistics).await
        });
        call?.wait(py).map(Submission::from)
    }

    fn skip_private_step(
        &self,
        py: Python<'_>,
        base_version: u64,
        cause: String,
        charge: Option<&Charge>,
    ) -> PyResult<()> {
        let charge = charge.map(Charge::take_charge).transpose()?;
        self.start_call(|site| async move { site.skip_private_step(Version(base_version), cause, charge).await })?
            .wait(py)
    }

    fn charge_absence(&self, py: Python<'_>, charge: &Charge) -> PyResult<()> {
        let charge = charge.take_charge()?;
        self.start_call(|site| async move { site.charge_absence(charge).await })?.wait(py)
    }

    fn charge_report(&self, py: Python<'_>, charge: &Charge, report: &str) -> PyResult<()> {
        let report = serde_json::from_str(report).map_err(|error| InvalidInputError::new_err(error.to_string()))?;
        let charge = charge.take_charge()?;
        self.start_call(|site| async move { site.charge_report(charge, report).await })?.wait(py)
    }

    fn list_charged_reports(&self, py: Python<'_>) -> PyResult<String> {
        self.start_call(|site| async move { site.list_charged_reports().await })?.wait(py).map(encode_json)
    }

    fn send_charged_reports(&self, py: Python<'_>) -> PyResult<String> {
        self.start_call(|site| async move { site.send_charged_reports().await })?.wait(py).map(encode_json)
    }

    fn start_upload(this: Py<Self>, submission: &Submission) -> PyResult<Task> {
        let retry = submission.prepared.lock().clone_for_retry();
        let prepared = std::mem::replace(&mut *submission.prepared.lock(), retry);
        let call =
            this.get().start_call(|site| async move { site.upload_and_commit(prepared).await.map(encode_json) })?;
        Ok(Task { call, _site: this })
    }

    fn resume_submissions(&self, py: Python<'_>) -> PyResult<String> {
        self.start_call(|site| async move { site.resume_submissions().await })?.wait(py).map(encode_json)
    }

    fn discard_submissions_below_floors(&self, py: Python<'_>, base_version: u64) -> PyResult<()> {
        let call = self.start_call(|site| async move {
            site.discard_submissions_below_floors(Version(base_version)).await;
            Ok(())
        });
        call?.wait(py)
    }

    fn report_metrics(
        &self,
        py: Python<'_>,
        version: u64,
        record_count: u32,
        metrics: BTreeMap<String, f64>,
    ) -> PyResult<String> {
        let report = MetricReport { version: Version(version), record_count, metrics, ..Default::default() };
        self.start_call(|site| async move { site.report_metrics(report).await })?.wait(py).map(encode_json)
    }

    fn start_fit_report(this: Py<Self>, report: &str, measured_count: Option<u32>) -> PyResult<Task> {
        let report = serde_json::from_str(report).map_err(|error| InvalidInputError::new_err(error.to_string()))?;
        let send =
            |site: moefed_client::Site| async move { site.report_fit(report, measured_count).await.map(encode_json) };
        Ok(Task { call: this.get().start_call(send)?, _site: this })
    }

    fn list_evaluations(&self, py: Python<'_>, from_version: u64) -> PyResult<String> {
        let query = EvaluationQuery { from_version: Some(Version(from_version)), ..EvaluationQuery::default() };
        self.start_call(|site| async move { site.list_evaluations(query).await })?.wait(py).map(encode_json)
    }

    fn list_receipts(&self, py: Python<'_>) -> PyResult<String> {
        self.start_call(|site| async move { site.list_receipts().await })?.wait(py).map(encode_json)
    }
}

impl Drop for Site {
    /// The garbage collector holds the GIL, so this must not wait for the runtime's threads.
    fn drop(&mut self) {
        if let Some((runtime, _)) = self.take_state() {
            runtime.shutdown_background();
        }
    }
}
