// The banner: what needs attention, whether rounds go on, and what to do.

import { createElement, createLink, replaceContent } from "./dom.js";
import { formatPlural, formatSeconds } from "./format.js";
import { MISSED_ROUND_COUNT } from "./sources.js";

const MAX_NAMED_SITE_COUNT = 6;

/** `severity` is a class of style.css. Text between backticks is shown as code. */
function createMessage(severity, ...parts) {
  const formatCode = (text) =>
    text.split("`").map((span, index) => (index % 2 ? createElement("code", {}, span) : span));
  return createElement(
    "p",
    { class: severity },
    parts.flatMap((part) => (typeof part === "string" ? formatCode(part) : part)),
  );
}

function describeSites(kind, { round }, sites, finding, remedy) {
  if (!sites.length) return [];
  const namedSites = sites.slice(0, MAX_NAMED_SITE_COUNT);
  const links = namedSites.flatMap(({ name }) => [
    ", ",
    createLink(`${kind}-${round}-${name}`, name, { site: name, round }),
  ]);
  const remainder = sites.length > namedSites.length ? ` and ${sites.length - namedSites.length} more` : "";
  const message = createMessage(
    "deferred",
    `${formatPlural(sites.length, "site")} ${finding}: `,
    links.slice(1),
    `${remainder}. ${remedy}`,
  );
  return [Object.assign(message, { id: `${kind}-${round}` })];
}

function describeRound(activity) {
  const { round, sites, outlier_factor: factor } = activity;
  const outliers = sites.filter((site) => site.is_outlier && !site.refusal_reasons.includes("outlier"));
  const refusedSites = sites.filter((site) => site.refusal_reasons.length);
  const outlierFinding = `with deltas over ${factor} times above or below the median, counted in round ${round}`;
  return [
    ...describeSites(
      "outliers",
      activity,
      outliers,
      outlierFinding,
      "Check the learning rate there, or run `moefed account suspend SITE`.",
    ),
    ...describeSites(
      "refusals",
      activity,
      refusedSites,
      `with a refusal in round ${round}`,
      "Select a site for the reason.",
    ),
  ];
}

function describeParticipation({ openRound, recentRounds }) {
  if (!openRound || !recentRounds) return [];
  const isMissing = (site) => ["absent", "refused", "stalled"].includes(site.state);
  const missingNames = recentRounds.map(({ sites }) => new Set(sites.filter(isMissing).map((site) => site.name)));
  const hasMissedAll = (site) => missingNames.filter((names) => names.has(site.name)).length === MISSED_ROUND_COUNT;
  const missingSites = openRound.sites.filter((site) => isMissing(site) && hasMissedAll(site));
  const stalledSites = openRound.sites.filter((site) => site.state === "stalled");
  const remedy = "Ask each to check its training job, and to run `moefed site check`.";
  return [
    ...[openRound, ...recentRounds.filter(({ round }) => round === openRound.round - 1)].flatMap(describeRound),
    ...describeSites("stalled", { round: null }, stalledSites, "stopped uploading over a minute ago", remedy),
    ...describeSites("missing", { round: null }, missingSites, `missed the last ${MISSED_ROUND_COUNT} rounds`, remedy),
  ];
}

function describeSchedule({ status, openRound }) {
  const notes = [];
  if (status.closing_round !== null && !status.problems.length) {
    notes.push(`Round ${status.closing_round} has closed and is not published yet; the next cannot close before it.`);
  }
  if (openRound?.deadline_extension_ms) {
    const extension = formatSeconds(openRound.deadline_extension_ms);
    notes.push(`The previous round was published late, so this round's deadline has moved by ${extension}.`);
  }
  if (!status.acknowledged_count) {
    notes.push("No submission is counted yet. A round that is empty at its deadline stays open for another period.");
  }
  return notes.map((note) => createMessage("uploading", note));
}

function listMessages(state) {
  const { status, failures } = state;
  if (failures.status) {
    const remedy =
      "If only this node is down, rounds continue; if most nodes are, rounds are blocked. Open the dashboard on another " +
      "node or run `moefed status`, and start the nodes that are down (runbooks MoefedNodeDown and MoefedNoQuorum).";
    return [createMessage("failed", `The state of the cluster is unknown: ${failures.status}. ${remedy}`)];
  }
  const problems = status?.problems.map((problem) => createMessage("failed", problem));
  if (!status?.ledger_leader) return problems ?? [];
  const siteFailure = failures.openRound ?? failures.recentRounds;
  const messages = [
    ...problems,
    ...(siteFailure
      ? [createMessage("failed", `The state of the sites is unknown: ${siteFailure}.`)]
      : describeParticipation(state)),
    ...status.advice.map((advice) => createMessage("deferred", advice)),
    ...describeSchedule(state),
  ];
  const isHealthy = !messages.length && state.openRound && state.recentRounds;
  return isHealthy ? [createMessage("accepted", "On schedule. Nothing needs attention.")] : messages;
}

export const renderDiagnosis = (state) => replaceContent("diagnosis", listMessages(state));
