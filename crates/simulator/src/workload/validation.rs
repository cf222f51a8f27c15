//! Rejects a workload that cannot run to completion. Each error names the JSON path of the value.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::ops::RangeInclusive;

use anyhow::{Context, bail, ensure};
use moefed_protocol::ModelLayout;

use super::{Fault, FaultTarget, ModelShape, SiteLink, WORKLOAD_FORMAT, Workload, WorkloadRound, WorkloadSubmission};
use crate::synthetic::build_layout;

pub(super) const MAX_SITE_COUNT: usize = 100_000;
const MAX_SECONDS: f64 = 86_400.0;

pub(super) fn check_range<T: PartialOrd + Debug>(name: &str, value: T, range: RangeInclusive<T>) -> anyhow::Result<()> {
    ensure!(range.contains(&value), "{name} is {value:?}, expected {:?} to {:?}", range.start(), range.end());
    Ok(())
}

impl Workload {
    pub fn validate(&self) -> anyhow::Result<()> {
        ensure!(
            self.format == WORKLOAD_FORMAT,
            "format is {}, but this release reads format {WORKLOAD_FORMAT}",
            self.format
        );
        let layout = validate_model(&self.model).context("model")?;
        check_range("round_seconds", self.round_seconds, 0.1..=MAX_SECONDS)?;
        check_range("the length of sites", self.sites.len(), 1..=MAX_SITE_COUNT)?;
        for (index, link) in self.sites.iter().enumerate() {
            validate_link(link).with_context(|| format!("sites[{index}]"))?;
        }
        ensure!(!self.rounds.is_empty(), "rounds is empty");
        for (index, round) in self.rounds.iter().enumerate() {
            self.validate_round(round, &layout).with_context(|| format!("rounds[{index}]"))?;
        }
        Ok(())
    }

    /// Checks that every `node:<index>` target exists in a cluster of `node_count` nodes.
    pub fn validate_node_count(&self, node_count: usize) -> anyhow::Result<()> {
        for (round, fault) in self.iterate_faults() {
            ensure!(
                !matches!(fault.target, FaultTarget::Node(index) if index >= node_count),
                "a fault of round {round} targets {}, but the cluster has {node_count} nodes",
                fault.target
            );
        }
        Ok(())
    }

    /// Checks that every `zone:<index>` target exists in a cluster of `zone_count` zones.
    pub fn validate_zone_count(&self, zone_count: usize) -> anyhow::Result<()> {
        let is_missing = |target| matches!(target, FaultTarget::Zone(index) if index >= zone_count);
        match self.iterate_faults().find(|(_, fault)| is_missing(fault.target)) {
            Some((round, Fault { target, .. })) => {
                bail!("a fault of round {round} targets {target}, but the cluster has {zone_count} zones")
            }
            None => Ok(()),
        }
    }

    fn validate_round(&self, round: &WorkloadRound, layout: &ModelLayout) -> anyhow::Result<()> {
        ensure!(!round.submissions.is_empty(), "submissions is empty, and an empty round never closes");
        let mut sites = BTreeSet::new();
        for (index, submission) in round.submissions.iter().enumerate() {
            self.validate_submission(submission, layout).with_context(|| format!("submissions[{index}]"))?;
            ensure!(sites.insert(submission.site), "site {} has more than one submission", submission.site);
        }
        for (index, fault) in round.faults.iter().enumerate() {
            self.validate_fault(fault).with_context(|| format!("faults[{index}]"))?;
        }
        Ok(())
    }

    fn validate_submission(&self, submission: &WorkloadSubmission, layout: &ModelLayout) -> anyhow::Result<()> {
        check_range("site", submission.site, 0..=self.sites.len() - 1)?;
        submission.tokens.validate(layout, u32::MAX)?;
        ensure!(
            submission.train_seconds.is_none() || submission.finish_before_close_seconds.is_none(),
            "train_seconds and finish_before_close_seconds are mutually exclusive"
        );
        check_range("train_seconds", submission.train_seconds.unwrap_or(0.0), 0.0..=MAX_SECONDS)?;
        let finish_seconds = submission.finish_before_close_seconds.unwrap_or(0.0);
        check_range("finish_before_close_seconds", finish_seconds, -MAX_SECONDS..=MAX_SECONDS)?;
        if let Some(crash) = submission.crash {
            check_range("crash.restart_seconds", crash.restart_seconds, 0.0..=MAX_SECONDS)?;
        }
        Ok(())
    }

    fn validate_fault(&self, fault: &Fault) -> anyhow::Result<()> {
        ensure!(
            fault.after_acks.is_some() != fault.after_close_seconds.is_some(),
            "expected exactly one of after_acks and after_close_seconds"
        );
        check_range("after_close_seconds", fault.after_close_seconds.unwrap_or(0.0), 0.0..=MAX_SECONDS)?;
        check_range("delay_seconds", fault.delay_seconds.unwrap_or(0.0), 0.0..=MAX_SECONDS)?;
        check_range("duration_seconds", fault.duration_seconds, 0.0..=MAX_SECONDS)?;
        if let FaultTarget::ShardLeader(expert) = fault.target {
            check_range("the expert of target", expert.0, 0..=self.model.expert_count - 1)?;
        }
        ensure!(
            !(fault.action.loses_data() && matches!(fault.target, FaultTarget::All | FaultTarget::Zone(_))),
            "wipe and rollback cannot target all nodes or a zone: the cluster survives data loss on a minority only"
        );
        Ok(())
    }
}

pub(super) fn validate_model(model: &ModelShape) -> anyhow::Result<ModelLayout> {
    for (name, bytes) in [("expert_bytes", model.expert_bytes), ("gate_bytes", model.gate_bytes)] {
        ensure!(bytes > 0 && bytes % 4 == 0, "{name} is {bytes}, expected a positive multiple of 4");
    }
    check_range("expert_count", model.expert_count, 1..=moefed_protocol::limits::MAX_EXPERT_COUNT)?;
    Ok(build_layout(model)?)
}

fn validate_link(link: &SiteLink) -> anyhow::Result<()> {
    check_range("uplink_mbps", link.uplink_mbps.unwrap_or(1.0), 0.01..=1e6)?;
    check_range("downlink_mbps", link.downlink_mbps.unwrap_or(1.0), 0.01..=1e6)?;
    check_range("rtt_ms", link.rtt_ms, 0.0..=10_000.0)
}
