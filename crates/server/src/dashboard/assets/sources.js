// The data of the views. Each source is polled by itself, so a request that fails or hangs affects only its own cards.

import { Source, fetchJson, getResponseBytes } from "./api.js";
import { findMaximum } from "./format.js";
import { readSelection } from "./selection.js";

export const PAGE_LENGTH = 20;
/** A site is reported once it has missed this many rounds in a row. */
export const MISSED_ROUND_COUNT = 3;
const POLL_INTERVAL_MS = 1500;
/** The list has about 150 bytes for each site. */
const SITE_STATE_INTERVAL_MS = 10000;
/** For the list of studies, and for the means of a compared one. */
const STUDY_POLL_INTERVAL_MS = 5000;
/** Sites may still report the metrics of this many versions before the latest. */
export const MAX_REPORT_AGE = 3;
const MAX_PLOTTED_VERSION_COUNT = 1000;
/** With many sites, the page holds fewer versions. */
const MAX_PLOTTED_REPORT_COUNT = 100000;
const MAX_CACHED_COUNT = 96;

/** The responses for published rounds, which never change, least recently used first. */
const cache = new Map();

const getStatus = () => sources.status.value;

async function fetchRound(round, suffix = "/summary") {
  const path = `rounds/${round}${suffix}`;
  if (round > getStatus().version) return fetchJson(path);
  const response = cache.get(path) ?? (await fetchJson(path));
  cache.delete(path);
  cache.set(path, response);
  if (cache.size > MAX_CACHED_COUNT) cache.delete(cache.keys().next().value);
  return response;
}

/** Omits the round numbers that a restore skipped. */
async function fetchRounds(rounds, suffix) {
  const skipMissingRound = (error) => (error.status === 404 ? [] : Promise.reject(error));
  return (await Promise.all(rounds.map((round) => fetchRound(round, suffix).catch(skipMissingRound)))).flat();
}

/** Newest first. */
const listRounds = (lastRound, count) =>
  Array.from({ length: Math.min(count, lastRound) }, (_, index) => lastRound - index);

/** Returns the version of the backup if `record` is that of a restore. */
async function fetchBackupVersion(record) {
  if (!Number.isInteger(record?.reverted_to)) return null;
  return (await fetchJson("round")).restores?.[record.round] ?? record.reverted_to;
}

/**
 * Returns in `rows` one page of the history and the selected round, and the selections of the adjacent pages.
 * The round after skipped numbers is a restore, which continues its backup's version, or a later study's first.
 */
async function fetchRecords(before) {
  const [lastRound, { open_round: openRound }] = [getLastPageRound(before), getStatus()];
  const rounds = listRounds(lastRound, PAGE_LENGTH);
  const rows = await fetchRounds([...new Set([...rounds, readSelection().round ?? lastRound])]);
  const oldest = rows.findLast(({ round }) => rounds.includes(round));
  const hasRound = async (round) => round >= 1 && round <= openRound && (await fetchRounds([round])).length > 0;
  const olderRound = (await hasRound(oldest?.round - 1)) ? oldest.round - 1 : await fetchBackupVersion(oldest);
  const hasNewerPage = lastRound + PAGE_LENGTH < openRound && (await hasRound(lastRound + 1));
  return {
    rows: rows.sort((left, right) => right.round - left.round),
    olderPage: olderRound ? { before: olderRound + 1 } : null,
    newerPage: lastRound < openRound ? { before: hasNewerPage ? lastRound + PAGE_LENGTH + 1 : null } : null,
  };
}

/** A receipt has no time, and a refusal's has no round: both come from the rounds' records. */
async function fetchVerdicts(site, before, selectedRound) {
  if (site === null) return [];
  const { open_round: openRound, settings } = getStatus();
  const isOnPage = selectedRound === null || listRounds(getLastPageRound(before), PAGE_LENGTH).includes(selectedRound);
  const lastRound = getLastPageRound(isOnPage ? before : selectedRound + 1);
  const range = `from_version=${Math.max(0, lastRound - PAGE_LENGTH - settings.max_staleness)}${lastRound < openRound ? `&to_version=${lastRound - 1}` : ""}`;
  const laterRoundCount = Math.min(openRound - lastRound, settings.max_staleness + 1, PAGE_LENGTH);
  const receipts = await fetchJson(`sites/${encodeURIComponent(site)}/receipts?${range}`);
  const verdicts = new Map(receipts.map((receipt) => [receipt.submission_id, receipt]));
  const rounds = listRounds(lastRound + laterRoundCount, PAGE_LENGTH + laterRoundCount);
  for (const { round, commits, refusals } of await fetchRounds(rounds, `/summary?site=${encodeURIComponent(site)}`)) {
    for (const { submission_id: id, committed_at_ms: timeMs } of commits) {
      if (verdicts.has(id)) verdicts.get(id).timeMs = timeMs;
    }
    for (const refusal of refusals) {
      verdicts.set(refusal.submission_id, { ...refusal, status: "refused", round, timeMs: refusal.refused_at_ms });
    }
  }
  return [...verdicts.values()];
}

/** After the first request, only the versions whose metrics can still change are fetched. */
async function fetchEvaluations(source, before) {
  const previous = source.value ?? { versions: [], firstOpenVersion: 0 };
  const firstOpenVersion = Math.max(0, getStatus().version - MAX_REPORT_AGE);
  const range = `from_version=${previous.firstOpenVersion}${before === null ? "" : `&to_version=${getLastPageRound(before)}`}`;
  const page = await fetchJson(`evaluations?all_sites=true&${range}`);
  const finalVersions = previous.versions.filter(({ version }) => version < previous.firstOpenVersion);
  const versions = [...finalVersions, ...page.versions].slice(-MAX_PLOTTED_VERSION_COUNT);
  let reportCount = 0;
  const hasRoom = ({ sites }) => (reportCount += Object.keys(sites).length) <= MAX_PLOTTED_REPORT_COUNT;
  const firstIndex = versions.findLastIndex((version) => !hasRoom(version)) + 1;
  return { versions: versions.slice(firstIndex), best: page.best, firstOpenVersion, byteCount: getResponseBytes(page) };
}

/** Returns the selected expert, or else the one with the most tokens in `activity`. */
export function findShownExpert(selection, activity) {
  const tokenCounts = activity?.expert_token_counts;
  return selection.expert ?? tokenCounts?.indexOf(findMaximum(tokenCounts)) ?? null;
}

export const getShownSource = ({ round }) => (round === null ? sources.openRound : sources.selectedRound);

/** The expert whose stripes the latest request for the status has selected. */
let statusExpert = null;

function fetchStatus() {
  const selection = readSelection();
  statusExpert = findShownExpert(selection, getShownSource(selection).value);
  return fetchJson(`status?experts=${statusExpert ?? ""}`);
}

/** Returns each active site's current state, by name. */
const fetchSiteStates = async () => new Map((await fetchJson("sites")).sites.map((site) => [site.name, site.state]));

/** The open round of a finished study never begins, so its last round is shown instead. */
export const getCurrentRound = (status) => status?.final_version || status?.open_round;

export const getLastPageRound = (before) => Math.max(1, Math.min(getStatus().open_round, (before ?? Infinity) - 1));

export const fetchStudies = (token) => fetchJson("studies", { study: "default", token });

const createSource = (load, countBytes) => new Source(POLL_INTERVAL_MS, load, countBytes);
const getPageBytes = (evaluations) => evaluations?.byteCount ?? 0;

export const sources = {
  status: createSource(fetchStatus),
  openRound: createSource(() => fetchRound(getCurrentRound(getStatus()), "/activity")),
  selectedRound: createSource((round) => (round === null ? null : fetchRound(round, "/activity"))),
  recentRounds: createSource(() =>
    fetchRounds(listRounds(getStatus().open_round - 1, MISSED_ROUND_COUNT), "/activity"),
  ),
  shares: createSource((round, expert) => (round && expert !== null ? fetchRound(round, `/experts/${expert}`) : null)),
  records: createSource(fetchRecords),
  verdicts: createSource(fetchVerdicts),
  siteStates: new Source(SITE_STATE_INTERVAL_MS, fetchSiteStates),
  latestEvaluations: createSource(() => fetchEvaluations(sources.latestEvaluations, null), getPageBytes),
  pageEvaluations: createSource((before) => before && fetchEvaluations(sources.pageEvaluations, before), getPageBytes),
  studies: new Source(STUDY_POLL_INTERVAL_MS, () => fetchStudies()),
  comparison: new Source(STUDY_POLL_INTERVAL_MS, (study) => study && fetchJson("evaluations", { study })),
};

/** The study and the restores to which `cache` and the sources' values belong. */
let knownLineage = null;

/** A restore or a next study discards rounds that were final, so everything that was loaded before it is dropped. */
const lineageSource = createSource(async () => {
  const { first_version: firstVersion, restores, ancestry } = await fetchJson("round");
  const lineage = JSON.stringify([firstVersion, restores, ancestry]);
  if (knownLineage !== null && lineage !== knownLineage) discardSources();
  knownLineage = lineage;
});

/** Starts the requests that are due. Returns a promise for each source, as `Source.refreshValue` does. */
export function refreshSources(selection) {
  const [{ round, site, before }, activity] = [selection, getShownSource(selection).value];
  const expert = findShownExpert(selection, activity);
  const [verdicts, shares] = [
    [site, before, round],
    [activity?.round, expert],
  ];
  const parameters = { selectedRound: [round], shares, records: [before], verdicts, pageEvaluations: [before] };
  parameters.comparison = [selection.compare];
  if (expert !== null && expert !== statusExpert) sources.status.expireValue();
  if (sources.openRound.value?.round < getCurrentRound(getStatus())) sources.openRound.expireValue();
  const names = getStatus() ? Object.keys(sources) : ["status"];
  if (getStatus()) lineageSource.refreshValue();
  return names.map((name) => sources[name].refreshValue(...(parameters[name] ?? [])));
}

export function discardSources() {
  cache.clear();
  for (const source of Object.values(sources)) source.discardValue();
}
