// The selected round, or else the open one: its countdown and its progress. A figure whose source is stale is shown as unknown.

import { createBadge, createBar, createElement, replaceContent } from "./dom.js";
import { ABSENT, computeSum, formatBytes, formatClock, formatPlural } from "./format.js";
import { SITE_STATES } from "./sites.js";
import { getCurrentRound } from "./sources.js";

const UNKNOWN = "?";

const getCurrentValue = (state, name) => (state.failures[name] ? null : state[name]);

function listLoadFigures(load) {
  const prefix = load.is_saturated ? "" : "≥ ";
  return {
    "Last uploads": formatBytes(load.upload_bytes),
    Capacity: `${prefix}${formatBytes(load.capacity_bytes)}`,
    Headroom: `${prefix}${Math.round(100 * load.headroom)}%`,
  };
}

/** A site that was refused for its deltas waits for the next version. The activity may be newer than the status. */
export const hasResultToPublish = (status, openRound) =>
  status.acknowledged_count > 0 ||
  openRound?.sites.some(
    (site) =>
      site.expert_count ||
      site.refusal_reasons.some((it) => ["outlier", "reserved_expert", "wrong_package"].includes(it)),
  );

function describeStoppedClock(status, openRound, remainingMs) {
  if (!status) return "Unknown";
  if (status.ledger_leader === null) return "Blocked";
  if (Number.isInteger(status.final_version)) return "Finished";
  if (status.closing_round !== null && status.problems.some((it) => / (is|are) blocked/.test(it))) return "Blocked";
  if (status.is_paused) return "Paused";
  if (status.remaining_ms === null) return ABSENT;
  if (remainingMs > 0) return null;
  if (status.closing_round !== null) return "Blocked";
  return hasResultToPublish(status, openRound) ? "Closing" : "Waiting";
}

export const isPastRoundSelected = ({ selection, status }) =>
  selection.round !== null && selection.round !== getCurrentRound(status);

function describePastRound({ selection, shownRound, status }) {
  if (!shownRound) return UNKNOWN;
  return selection.round <= status.version ? "Published" : "Closed";
}

export function renderCountdown(state) {
  if (isPastRoundSelected(state)) {
    replaceContent("open-round", `Round ${state.selection.round}`);
    replaceContent("countdown", describePastRound(state));
    return replaceContent("elapsed", createBar(1));
  }
  const status = getCurrentValue(state, "status");
  const remainingMs = Math.max(0, status?.remaining_ms - (performance.now() - state.statusTimeMs));
  const stoppedText = describeStoppedClock(status, state.openRound, remainingMs);
  replaceContent("open-round", status ? `Round ${getCurrentRound(status)}${stoppedText ? "" : " closes in"}` : "Round");
  replaceContent("countdown", stoppedText ?? formatClock(remainingMs, Math.ceil));
  replaceContent("elapsed", createBar(stoppedText ? 0 : 1 - remainingMs / state.openRound?.duration_ms));
}

export function renderOverview(state) {
  const [status, activity] = [getCurrentValue(state, "status"), getCurrentValue(state, "shownRound")];
  const isPast = isPastRoundSelected(state);
  // The activity of a new round arrives one request after its status.
  const shownRound = isPast || activity?.round === getCurrentRound(status) ? activity : null;
  renderCountdown(state);
  if (shownRound) renderProgress(shownRound.sites);
  else
    replaceContent(
      "progress",
      createElement("h2", {}, `${UNKNOWN} sites counted`),
      createElement("div", { class: "stack" }),
    );
  const figures = {
    "Latest version": status?.version,
    "Experts used":
      shownRound && `${shownRound.expert_site_counts.filter(Boolean).length} / ${shownRound.expert_site_counts.length}`,
    Acknowledged: shownRound && formatBytes(computeSum(shownRound.sites.map((site) => site.encoded_bytes))),
    ...(!isPast && status?.load && listLoadFigures(status.load)),
    "Nodes ready": status && `${status.nodes.filter((node) => node.ready).length} / ${status.nodes.length}`,
  };
  const createFigure = ([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value ?? UNKNOWN));
  replaceContent("figures", Object.entries(figures).map(createFigure));
}

function renderProgress(sites) {
  const countSites = (siteState) => sites.filter((site) => site.state === siteState).length;
  const siteStates = SITE_STATES.filter(countSites);
  const createSegment = (siteState) =>
    createElement("span", { class: siteState, style: { "flex-grow": countSites(siteState) } });
  const createLabel = (siteState) => createBadge(siteState, `${countSites(siteState)} ${siteState}`);
  const siteCount = sites.length - countSites("revoked");
  const countedSiteCount = countSites("accepted") + countSites("deferred");
  replaceContent(
    "progress",
    createElement("h2", {}, `${countedSiteCount} of ${formatPlural(siteCount, "site")} counted`),
    createElement("div", { class: "stack" }, siteStates.map(createSegment)),
    createElement("div", { class: "legend" }, siteStates.map(createLabel)),
  );
}
