// The banner: what needs attention, whether rounds go on, and what to do.

import { readImprovementSign } from "./directions.js";
import { createElement, createLink, replaceContent } from "./dom.js";
import { formatBytes, formatPlural, formatSeconds } from "./format.js";
import { hasResultToPublish, isPastRoundSelected } from "./overview.js";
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

function describeParticipation({ status, openRound, recentRounds }) {
  if (Number.isInteger(status.final_version)) {
    return [createMessage("accepted", `The study is finished at version ${status.final_version}.`)];
  }
  if (!openRound || !recentRounds) return [];
  const isMissing = (site) => ["absent", "refused", "stalled"].includes(site.state);
  const missingNames = recentRounds.map(({ sites }) => new Set(sites.filter(isMissing).map((site) => site.name)));
  const hasMissedAll = (site) => missingNames.filter((names) => names.has(site.name)).length === MISSED_ROUND_COUNT;
  // One of the status's problems names the idle sites, with another remedy.
  const idleNames = new Set(status.idle_sites);
  const missingSites = openRound.sites.filter((it) => isMissing(it) && hasMissedAll(it) && !idleNames.has(it.name));
  const stalledSites = openRound.sites.filter((site) => site.state === "stalled");
  const remedy = "Ask each to check its training job, and to run `moefed site check`.";
  return [
    ...[openRound, ...recentRounds.filter(({ round }) => round === openRound.round - 1)].flatMap(describeRound),
    ...describeSites("stalled", { round: null }, stalledSites, "stopped uploading over a minute ago", remedy),
    ...describeSites("missing", { round: null }, missingSites, `missed the last ${MISSED_ROUND_COUNT} rounds`, remedy),
  ];
}

function describeLoad({ load }) {
  const measures = [
    load?.upload_window_ms && `uploads end up to ${formatSeconds(load.upload_window_ms)} before the deadline`,
    load?.max_upload_bytes && `each site sends at most ${formatBytes(load.max_upload_bytes)}`,
    load?.additional_node_count && `add ${formatPlural(load.additional_node_count, "node")}`,
  ].filter(Boolean);
  const severity = load?.additional_node_count ? "deferred" : "uploading";
  return measures.length ? [createMessage(severity, `Because of the load, ${measures.join("; ")}.`)] : [];
}

function describeSchedule({ status, openRound }) {
  const notes = [];
  if (status.load?.close_delay_ms >= 1000) {
    const delay = formatSeconds(status.load.close_delay_ms);
    notes.push(`Round ${status.load.round} closed ${delay} late, because the cluster had delayed submissions.`);
  }
  if (status.closing_round !== null && !status.problems.length) {
    notes.push(`Round ${status.closing_round} has closed and is not published yet; the next cannot close before it.`);
  }
  if (openRound?.round === status.open_round && openRound.deadline_extension_ms) {
    const extension = formatSeconds(openRound.deadline_extension_ms);
    notes.push(`The previous round was published late, so this round's deadline has moved by ${extension}.`);
  }
  if (!hasResultToPublish(status, openRound) && status.remaining_ms !== null) {
    notes.push("No submission is counted yet. A round that is empty at its deadline stays open for another period.");
  }
  return notes.map((note) => createMessage("uploading", note));
}

/** A pause is the operator's choice, and rounds go on without an idle site or a best version. */
function classifyProblem(problem) {
  if (problem.startsWith("Rounds are paused")) return "suspended";
  return /^(These sites sync|No site has submitted|There is no best version)/.test(problem) ? "deferred" : "failed";
}

const createDirectionButton = (metric, sign) =>
  createElement("button", { "data-metric": metric, "data-sign": sign }, `${sign > 0 ? "Higher" : "Lower"} is better`);

function describeMetric(judgement) {
  const { metric, sign } = judgement;
  const link = createLink(`finding-${metric}`, metric, { metric });
  if (sign === 0) {
    const buttons = [createDirectionButton(metric, 1), " ", createDirectionButton(metric, -1)];
    return [createMessage("uploading", "The metric ", link, " is not watched until you give its direction: ", buttons)];
  }
  const messages = describeDecline(judgement, link);
  // A wrong answer shows as a finding, so that is where it can be corrected.
  if (readImprovementSign(metric)) messages[0]?.append(" ", createDirectionButton(metric, -sign));
  return messages;
}

function describeDecline({ metric, isWorseEverywhere, worseningSites }, link) {
  if (isWorseEverywhere) {
    const remedy = "Look for a change of the settings or a faulty site, and consider `moefed model revert`.";
    return [createMessage("failed", "The model is worse everywhere: ", link, ` has worsened at most sites. ${remedy}`)];
  }
  const sites = [...worseningSites].map((name) => ({ name }));
  const remedy = "Check the data there. A small site with a task of its own may need `moefed experts reserve`.";
  return describeSites(`worsening-${metric}`, { round: null }, sites, `getting worse in ${metric}`, remedy);
}

function listMessages(state) {
  const { status, failures } = state;
  if (failures.status && status?.version > 0 && status.remaining_ms === null) {
    const finding = `Training had stopped at version ${status.version}, and now ${failures.status}.`;
    const remedy =
      "`moefed run` stops its cluster at the end. For any other cluster, open the dashboard on another node, and " +
      "start the nodes that are down.";
    return [createMessage("suspended", `${finding} ${remedy}`)];
  }
  if (failures.status) {
    const remedy =
      "If only this node is down, rounds continue; if most nodes are, rounds are blocked. Open the dashboard on another " +
      "node or run `moefed status`, and start the nodes that are down (runbooks MoefedNodeDown and MoefedNoQuorum).";
    return [createMessage("failed", `The state of the cluster is unknown: ${failures.status}. ${remedy}`)];
  }
  const problems = status?.problems.map((problem) => createMessage(classifyProblem(problem), problem));
  if (!status?.ledger_leader) return problems ?? [];
  const siteFailure = failures.openRound ?? failures.recentRounds;
  const messages = [
    ...problems,
    ...(siteFailure
      ? [createMessage("failed", `The state of the sites is unknown: ${siteFailure}.`)]
      : describeParticipation(state)),
    ...(state.judgements ?? []).flatMap(describeMetric),
    ...status.advice.map((advice) => createMessage("deferred", advice)),
    ...describeLoad(status),
    ...describeSchedule(state),
  ];
  const isHealthy = !messages.length && state.openRound && state.recentRounds;
  return isHealthy ? [createMessage("accepted", "On schedule. Nothing needs attention.")] : messages;
}

export function renderDiagnosis(state) {
  const heading = isPastRoundSelected(state) ? createElement("h2", {}, "The cluster now") : [];
  replaceContent("diagnosis", heading, listMessages(state));
}
