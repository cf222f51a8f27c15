// The one test of whether a metric has become worse, at a site or at most sites.
//
// Each site's mean over the last 1, 2, 4, 8 or 16 versions is compared with its mean over an earlier window of that
// length, in standard errors of the difference. A group of k sites is worse if, for some pair of windows, more than half
// of them fell by over `MIN_STANDARD_ERRORS` / sqrt(k) and by over one, and their latest reports are still worse.

import { findImprovementSign } from "./directions.js";
import { listMetrics, listReports } from "./reports.js";

const MIN_STANDARD_ERRORS = 5.5;
const WINDOW_LENGTHS = [1, 2, 4, 8, 16];
/** The test compares a metric with its best within this many versions. */
const MAX_COMPARED_VERSION_COUNT = 128;
/** A site has no trend once others have reported this many later versions. */
const MAX_SILENT_VERSION_COUNT = 20;

/** Returns a function of a range of `versions`, which gives the mean of the series' scores in it and its variance. */
function createWindowReader(series, versions, sign) {
  const reports = new Map(series.map((report) => [report.version, report]));
  const alignedReports = versions.map((version) => reports.get(version));
  return (start, end) => {
    let [count, sum, variance] = [0, 0, 0];
    for (let index = start; index < end; index++) {
      const report = alignedReports[index];
      if (report) [count, sum, variance] = [count + 1, sum + sign * report.value, variance + report.error ** 2];
    }
    return { mean: sum / count, variance: variance / count ** 2 };
  };
}

const listVersions = (reports) =>
  [...new Set(reports.map((report) => report.version))].sort((left, right) => left - right);

/** `group` has one series for each site. */
function hasBecomeWorse(group, sign) {
  const versions = listVersions(group.flat());
  const readers = group.map((series) => createWindowReader(series, versions, sign));
  const threshold = Math.max(1, MIN_STANDARD_ERRORS / Math.sqrt(group.length));
  for (const length of WINDOW_LENGTHS.filter((length) => 2 * length <= versions.length)) {
    const recentWindows = readers.map((readWindow) => readWindow(versions.length - length, versions.length));
    for (let end = versions.length - length; end >= length; end -= Math.ceil(length / 4)) {
      const isWorse = (readWindow, index) => {
        const [earlier, recent] = [readWindow(end - length, end), recentWindows[index]];
        const minDecline = threshold * Math.sqrt(earlier.variance + recent.variance);
        return (
          earlier.mean - recent.mean > minDecline && earlier.mean - sign * group[index].at(-1).value > minDecline / 2
        );
      };
      if (2 * readers.filter(isWorse).length > group.length) return true;
    }
  }
  return false;
}

/** Judges `metric` at `lastVersion`. If the model is worse at most sites, no single site is named. */
export function judgeMetric({ evaluations, status, openRound }, metric, lastVersion = Infinity) {
  const versions = evaluations.versions.filter(({ version }) => version <= lastVersion);
  const reports = listReports({ versions: versions.slice(-MAX_COMPARED_VERSION_COUNT) }, metric);
  const [firstRecentVersion] = listVersions(reports).slice(-MAX_SILENT_VERSION_COUNT);
  const revokedSites = new Set(openRound?.sites.filter((site) => site.state === "revoked").map((site) => site.name));
  const group = [...Map.groupBy(reports, (report) => report.site).values()].filter(
    (series) => series.at(-1).version >= firstRecentVersion && !revokedSites.has(series[0].site),
  );
  const sign = findImprovementSign(metric, status?.settings);
  const isWorseEverywhere = sign !== 0 && group.length > 1 && hasBecomeWorse(group, sign);
  const worseSeries = sign === 0 || isWorseEverywhere ? [] : group.filter((series) => hasBecomeWorse([series], sign));
  return { metric, sign, isWorseEverywhere, worseningSites: new Set(worseSeries.map(([{ site }]) => site)) };
}

/** Judges every metric at the latest version. */
export const judgeMetrics = (state) => listMetrics(state.evaluations).map((metric) => judgeMetric(state, metric));
