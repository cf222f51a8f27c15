// Signs the operator in, renders every card from its sources, and marks a card whose data is stale or missing.

import { STUDY, TOKEN_KEY, fetchJson } from "./api.js";
import { renderDeltaPlot } from "./delta-plot.js";
import { renderDiagnosis } from "./diagnosis.js";
import { setImprovementSign } from "./directions.js";
import { createLink, findElement, moveFocus, replaceContent, revealSelectedRows, updateChildren } from "./dom.js";
import { renderExperts } from "./experts.js";
import { formatDate } from "./format.js";
import { renderHistory } from "./history.js";
import { renderNodes } from "./nodes.js";
import { renderCountdown, renderOverview } from "./overview.js";
import { renderQuality } from "./quality.js";
import { formatFragment, readSelection } from "./selection.js";
import { renderSites } from "./sites.js";
import { PAGE_LENGTH, discardSources, fetchStudies, getShownSource, refreshSources, sources } from "./sources.js";
import { formatStudyUrl, renderStudies } from "./studies.js";
import { judgeMetrics } from "./trends.js";
import { renderVerdicts } from "./verdicts.js";

const TICK_INTERVAL_MS = 250;
/** Responses that arrive within this time are rendered together. */
const MIN_RENDER_DELAY_MS = 50;
/** They also wait this many times the duration of the last rendering, so that a large page still answers its user. */
const RENDER_DELAY_FACTOR = 6;
const DENIAL_MESSAGES = {
  401: "The cluster does not know this token. Copy the current operator_token from its admin.toml.",
  403: "This token is not an active operator's. Those of sites and auditors cannot open the dashboard.",
};

let state = null;
let renderTimer = null;
let renderDelayMs = MIN_RENDER_DELAY_MS;
let hasOpenedLink = false;

const isSignedIn = () => sessionStorage.getItem(TOKEN_KEY) !== null;

/** Returns the selection, each source's value under its name, and in `failures` why a value is stale or missing. */
function collectState() {
  const selection = readSelection();
  const entries = Object.entries({
    ...sources,
    shownRound: getShownSource(selection),
    evaluations: selection.before ? sources.pageEvaluations : sources.latestEvaluations,
  });
  const quorumFailure = sources.status.value?.ledger_leader === null ? "the ledger has no leader" : null;
  const describeFailure = (source) =>
    sources.status.describeFailure() ??
    (source === sources.status || !sources.status.value ? null : (quorumFailure ?? source.describeFailure()));
  return {
    ...Object.fromEntries(entries.map(([name, source]) => [name, source.value])),
    failures: Object.fromEntries(entries.map(([name, source]) => [name, describeFailure(source)])),
    statusTimeMs: sources.status.updatedAtMs,
    selection,
  };
}

function markCard(card) {
  const [value, failure] = [state[card.dataset.source], state.failures[card.dataset.source]];
  card.classList.toggle("stale", failure !== null);
  card.classList.toggle("missing", value === null);
  const notice = failure ? `${value ? "Out of date" : "Unavailable"}: ${failure}.` : value ? [] : "Loading…";
  updateChildren(card.querySelector(".notice"), notice);
}

/** Returns the fragment that selects `round` and a page of the history that lists it. */
const formatRoundFragment = (round) =>
  formatFragment({ round, before: round + PAGE_LENGTH <= state.status?.open_round ? round + 1 : null });

/** Whether a link's round is on the first page of the history is known only once the status has arrived. */
function openLinkedRound() {
  const { round, before } = state.selection;
  if (hasOpenedLink || !state.status) return;
  hasOpenedLink = true;
  if (round !== null && before === null) location.replace(formatRoundFragment(round));
}

function renderViews() {
  clearTimeout(renderTimer);
  renderTimer = null;
  if (!isSignedIn()) return;
  if (sources.status.error?.status in DENIAL_MESSAGES) return signOut(DENIAL_MESSAGES[sources.status.error.status]);
  const startedAtMs = performance.now();
  state = collectState();
  openLinkedRound();
  state.judgements = state.latestEvaluations && judgeMetrics({ ...state, evaluations: state.latestEvaluations });
  const { status, failures, selection, shownRound } = state;
  const updateTime = formatDate(Date.now() - performance.now() + state.statusTimeMs);
  replaceContent("connection", status ? `${failures.status ? "No update since" : "Updated"} ${updateTime}` : []);
  findElement("connection").classList.toggle("failed", failures.status !== null);
  replaceContent(
    "live-link",
    (selection.round ?? selection.before) === null
      ? []
      : createLink("follow", "Follow the open round", { round: null, before: null }),
  );
  document.querySelectorAll("[data-source]").forEach(markCard);
  const round = selection.round ?? shownRound?.round;
  for (const label of document.querySelectorAll(".shown-round"))
    updateChildren(label, round === undefined ? [] : `round ${round}`);
  renderStudies(state);
  renderOverview(state);
  renderDiagnosis(state);
  renderVerdicts(state);
  if (status) renderNodes(state);
  if (state.records) renderHistory(state);
  if (state.evaluations) renderQuality(state);
  if (shownRound) [renderExperts, renderSites, renderDeltaPlot].forEach((render) => render(state));
  revealSelectedRows();
  renderDelayMs = Math.max(MIN_RENDER_DELAY_MS, RENDER_DELAY_FACTOR * (performance.now() - startedAtMs));
}

function pollSources() {
  if (!isSignedIn()) return;
  for (const refresh of refreshSources(readSelection())) {
    refresh.then((hasLoaded) => hasLoaded && (renderTimer ??= setTimeout(renderViews, renderDelayMs)));
  }
  if (JSON.stringify(collectState().failures) === JSON.stringify(state?.failures)) renderCountdown(state);
  else renderViews();
}

function showPage() {
  findElement("sign-in").hidden = isSignedIn();
  findElement("sign-out").hidden = document.querySelector("main").hidden = !isSignedIn();
  pollSources();
  renderViews();
  // The user waits for the responses that a new selection has requested.
  renderDelayMs = MIN_RENDER_DELAY_MS;
}

async function signIn(token) {
  replaceContent("sign-in-error", "Checking the token…");
  try {
    await fetchJson("status?experts=", { token });
  } catch (error) {
    // Only a study operator's list has members and lacks the default study.
    const [study] = error.status === 403 ? await fetchStudies(token).catch(() => []) : [];
    if (study?.members && ![STUDY, "default"].includes(study.name)) {
      sessionStorage.setItem(TOKEN_KEY, token);
      return location.assign(formatStudyUrl(study.name));
    }
    const outageMessage = `The token could not be checked: ${error.message}. Try another node, or run moefed status.`;
    return signOut(DENIAL_MESSAGES[error.status] ?? outageMessage);
  }
  sessionStorage.setItem(TOKEN_KEY, token);
  showPage();
}

function signOut(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  discardSources();
  findElement("sign-in").reset();
  replaceContent("sign-in-error", message);
  for (const id of ["connection", "live-link", "studies"]) replaceContent(id);
  showPage();
}

findElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  // A token that was copied from a TOML file may still have its quotes.
  signIn(encodeURIComponent(findElement("token").value.replace(/["'\s]/g, "")));
});
findElement("round-search").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = formatRoundFragment(findElement("round-number").valueAsNumber);
});
findElement("sign-out").addEventListener("click", () => signOut(""));
findElement("diagnosis").addEventListener("click", ({ target: { dataset } }) => {
  if (!dataset.sign) return;
  setImprovementSign(dataset.metric, dataset.sign);
  renderViews();
});
findElement("site-filter").addEventListener("input", renderViews);
document.addEventListener("keydown", (event) => {
  if (event.target.matches("input") || event.altKey || event.ctrlKey || event.metaKey) return;
  if (event.key !== "/") return moveFocus(event);
  event.preventDefault();
  findElement("site-filter").focus();
});
if (STUDY !== "default") document.title = `${STUDY} - moefed`;
window.addEventListener("hashchange", showPage);
setInterval(pollSources, TICK_INTERVAL_MS);
showPage();
