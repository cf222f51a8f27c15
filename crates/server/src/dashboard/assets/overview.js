// The open round: its countdown and its progress. A figure whose source is stale is shown as unknown.

import { createBadge, createBar, createElement, replaceContent } from "./dom.js";
import { ABSENT, computeSum, formatBytes, formatClock, formatPlural } from "./format.js";
import { SITE_STATES } from "./sites.js";

const UNKNOWN = "?";

const getCurrentValue = (state, name) => (state.failures[name] ? null : state[name]);

function describeStoppedClock(status) {
  if (!status) return "Unknown";
  if (status.ledger_leader === null) return "Blocked";
  return status.is_paused ? "Paused" : status.remaining_ms === null ? ABSENT : null;
}

export function renderCountdown(state) {
  const status = getCurrentValue(state, "status");
  const stoppedText = describeStoppedClock(status);
  const remainingMs = Math.max(0, status?.remaining_ms - (performance.now() - state.statusTimeMs));
  replaceContent("open-round", status ? `Round ${status.open_round}${stoppedText ? "" : " closes in"}` : "Round");
  replaceContent("countdown", stoppedText ?? formatClock(remainingMs));
  replaceContent("elapsed", createBar(stoppedText ? 0 : 1 - remainingMs / state.openRound?.duration_ms));
}

export function renderOverview(state) {
  const [status, openRound] = [getCurrentValue(state, "status"), getCurrentValue(state, "openRound")];
  renderCountdown(state);
  if (openRound) renderProgress(openRound.sites);
  else
    replaceContent(
      "progress",
      createElement("h2", {}, `${UNKNOWN} sites counted`),
      createElement("div", { class: "stack" }),
    );
  const figures = {
    "Latest version": status?.version,
    "Experts used":
      openRound && `${openRound.experts.filter((shares) => shares.length).length} / ${openRound.experts.length}`,
    Acknowledged: openRound && formatBytes(computeSum(openRound.sites.map((site) => site.encoded_bytes))),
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
  const countedSiteCount = countSites("accepted") + countSites("deferred");
  replaceContent(
    "progress",
    createElement("h2", {}, `${countedSiteCount} of ${formatPlural(sites.length, "site")} counted`),
    createElement("div", { class: "stack" }, siteStates.map(createSegment)),
    createElement("div", { class: "legend" }, siteStates.map(createLabel)),
  );
}
