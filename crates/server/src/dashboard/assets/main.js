// Signs the operator in, polls the API and renders every view. The token lives in this tab's session storage only.

import { findElement } from "./dom.js";
import { renderExperts } from "./experts.js";
import { HISTORY_LENGTH, renderHistory, summarizeRound } from "./history.js";
import { renderNodes } from "./nodes.js";
import { renderCountdown, renderOverview } from "./overview.js";
import { renderSites } from "./sites.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 15000;
const COUNTDOWN_INTERVAL_MS = 250;
const TOKEN_KEY = "moefed-token";

/** What the views render. A `null` selection follows the cluster. */
const state = {
  status: null,
  statusTimeMs: 0,
  openRound: null,
  shownRound: null,
  receipts: [],
  summaries: new Map(),
  selection: { round: null, expert: null, site: null },
  select(change) {
    Object.assign(state.selection, change);
    if ("site" in change) state.receipts = [];
    renderViews();
    poll();
  },
};

let pollTimer;
let pollCount = 0;

async function fetchJson(path) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` };
  const response = await fetch(`v1/${path}`, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (response.ok) return response.json();
  const { message } = await response.json().catch(() => ({ message: `HTTP status ${response.status}` }));
  const { status } = response;
  throw Object.assign(new Error(message), { status, isDenied: [401, 403].includes(status) });
}

/** Returns `null` for a version number that a restore skipped. */
async function fetchRoundSummary(round) {
  try {
    return summarizeRound(await fetchJson(`rounds/${round}`));
  } catch (error) {
    if (error.status === 404) return null;
    throw error;
  }
}

/** Published rounds never change, so each is fetched once. */
async function fetchSummaries(latestVersion) {
  const rounds = Array.from({ length: Math.min(HISTORY_LENGTH, latestVersion) }, (_, index) => latestVersion - index);
  const fetchSummary = async (round) => state.summaries.get(round) ?? fetchRoundSummary(round);
  const summaries = await Promise.all(rounds.map(async (round) => [round, await fetchSummary(round)]));
  return new Map(summaries.filter(([, summary]) => summary !== null));
}

async function fetchRounds(status) {
  const { round, site } = state.selection;
  const firstBase = Math.max(0, status.version - HISTORY_LENGTH);
  const [openRound, selectedRound, receipts, summaries] = await Promise.all([
    fetchJson(`rounds/${status.open_round}/activity`),
    round === null ? null : fetchJson(`rounds/${round}/activity`),
    site === null ? [] : fetchJson(`sites/${encodeURIComponent(site)}/receipts?from_version=${firstBase}`),
    fetchSummaries(status.version),
  ]);
  return { openRound, shownRound: selectedRound ?? openRound, receipts, summaries };
}

async function poll() {
  clearTimeout(pollTimer);
  const pollIndex = ++pollCount;
  const applyUpdate = (update) => {
    if (pollIndex !== pollCount) return;
    Object.assign(state, update);
    renderViews();
  };
  let failure = null;
  try {
    // The status needs no quorum, so it is shown even when the requests after it fail.
    const status = await fetchJson("status");
    applyUpdate({ status, statusTimeMs: performance.now() });
    applyUpdate(await fetchRounds(status));
  } catch (error) {
    failure = error;
  }
  if (pollIndex !== pollCount) return;
  if (failure?.isDenied) return signOut(failure.message);
  const connection = findElement("connection");
  connection.textContent = failure ? `Not up to date: ${failure.message}` : `Updated ${new Date().toLocaleTimeString()}`;
  connection.classList.toggle("failed", failure !== null);
  pollTimer = setTimeout(poll, POLL_INTERVAL_MS);
}

function renderViews() {
  if (!state.status) return;
  document.querySelector("main").hidden = false;
  renderOverview(state);
  renderNodes(state);
  renderHistory(state);
  if (!state.shownRound) return;
  for (const label of document.querySelectorAll(".shown-round")) label.textContent = `round ${state.shownRound.round}`;
  renderExperts(state);
  renderSites(state);
}

function signIn(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
  findElement("sign-in").hidden = true;
  findElement("sign-out").hidden = false;
  poll();
}

function signOut(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  clearTimeout(pollTimer);
  pollCount++;
  state.status = null;
  document.querySelector("main").hidden = true;
  findElement("sign-out").hidden = true;
  findElement("sign-in").hidden = false;
  findElement("sign-in").reset();
  findElement("sign-in-error").textContent = message;
  findElement("connection").textContent = "";
}

findElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  // A token that was copied from a TOML file may still have its quotes.
  signIn(encodeURIComponent(findElement("token").value.replace(/["'\s]/g, "")));
});
findElement("sign-out").addEventListener("click", () => signOut(""));
findElement("site-filter").addEventListener("input", renderViews);
setInterval(() => state.status && renderCountdown(state), COUNTDOWN_INTERVAL_MS);

const storedToken = sessionStorage.getItem(TOKEN_KEY);
if (storedToken) signIn(storedToken);
else signOut("");
