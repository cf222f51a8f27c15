// The open round: its countdown, its progress, and why it is late.

import { createBadge, createBar, createElement, findElement, replaceContent } from "./dom.js";
import { computeSum, formatBytes, formatClock, formatPlural, formatSeconds } from "./format.js";
import { SITE_STATES } from "./sites.js";

export function renderCountdown({ status, statusTimeMs, openRound }) {
  const remainingMs = Math.max(0, status.remaining_ms - (performance.now() - statusTimeMs));
  const hasDeadline = status.remaining_ms !== null;
  findElement("countdown").textContent = hasDeadline ? formatClock(remainingMs) : status.is_paused ? "Paused" : "–";
  replaceContent("elapsed", createBar(hasDeadline && openRound ? 1 - remainingMs / openRound.duration_ms : 0));
}

export function renderOverview(state) {
  const { status, openRound } = state;
  findElement("open-round").textContent = `Round ${status.open_round}${status.remaining_ms === null ? "" : " closes in"}`;
  renderCountdown(state);
  renderDiagnosis(state);
  if (!openRound) return;
  renderProgress(openRound.sites);
  const figures = {
    "Latest version": status.version,
    "Experts used": `${openRound.experts.filter((shares) => shares.length).length} / ${status.experts.length}`,
    Acknowledged: formatBytes(computeSum(openRound.sites.map((site) => site.encoded_bytes))),
    "Nodes ready": `${status.nodes.filter((node) => node.ready).length} / ${status.nodes.length}`,
  };
  const createFigure = ([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value));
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

function renderDiagnosis({ status, openRound }) {
  const notes = [];
  if (status.closing_round !== null && !status.problems.length) {
    notes.push(`Round ${status.closing_round} has closed and is not published yet; the next cannot close before it.`);
  }
  if (openRound?.deadline_extension_ms) {
    const extension = formatSeconds(openRound.deadline_extension_ms);
    notes.push(`The previous round was published late, so this round's deadline has moved by ${extension}.`);
  }
  if (!status.acknowledged_count) {
    notes.push("No site has submitted yet. A round that is empty at its deadline stays open for another period.");
  }
  const sentences = [...status.problems, ...notes];
  if (!sentences.length) sentences.push("On schedule. Nothing needs attention.");
  findElement("diagnosis").className = status.problems.length ? "failed" : notes.length ? "uploading" : "accepted";
  replaceContent("diagnosis", sentences.map((sentence) => createElement("p", {}, sentence)));
}
