// The sites' reports of one metric, each with its standard error, and their means.

import { computeSum } from "./format.js";

/** The scatter of a site's reports is measured on this many second differences. */
const SCATTER_WINDOW_LENGTH = 30;
/** With fewer second differences, the scatter is unknown. */
const MIN_SCATTER_COUNT = 8;
/** The median magnitude of the second differences of independent values with a deviation of 1. */
const UNIT_MEDIAN = 0.6745 * Math.sqrt(6);

/** Sites and metrics may have the names of inherited properties, such as `constructor`. */
const getOwnValue = (object, key) => (Object.hasOwn(object, key) ? object[key] : undefined);

export const listMetrics = ({ versions }) => [...new Set(versions.flatMap(({ means }) => Object.keys(means)))].sort();

/** Returns the means that the cluster computed, for a page without the sites' values. */
export const listClusterMeans = ({ versions }, metric) =>
  versions
    .map(({ version, means }) => ({ version, value: getOwnValue(means, metric)?.mean }))
    .filter(({ value }) => value !== undefined);

/** Second differences remove a trend. They are scaled to one record. */
function listDifferences(series) {
  const reports = series.slice(-SCATTER_WINDOW_LENGTH - 2);
  return reports
    .slice(2)
    .map(
      ({ value, record_count: count }, index) =>
        Math.abs(value - 2 * reports[index + 1].value + reports[index].value) * Math.sqrt(count),
    );
}

/** The median ignores a few jumps, and the margin allows for its own error. Returns `null` if there are too few. */
function estimateScatter(differences, hasMargin = true) {
  const count = differences.length;
  return count < MIN_SCATTER_COUNT
    ? null
    : (Float64Array.from(differences).sort()[count >> 1] / UNIT_MEDIAN) * (hasMargin ? 1 + 6 / count : 1);
}

/**
 * Returns the reports in ascending order of versions. A report's `error` combines its declared privacy noise with the
 * sampling error of its records, and is at least the scatter of its site's series. Without declared noise, it is also at
 * least the scatter of all such series, and infinite until that is known.
 */
export function listReports({ versions }, metric) {
  const reports = versions
    .flatMap(({ version, sites }) =>
      Object.entries(sites).map(([site, values]) => ({ version, site, ...getOwnValue(values, metric) })),
    )
    .filter((report) => report.value !== undefined);
  const isFraction = reports.every(({ value }) => value >= 0 && value <= 1);
  const group = [...Map.groupBy(reports, (report) => report.site).values()];
  const undeclaredSeries = group.filter((series) => series.some((report) => report.deviation === undefined));
  const commonScatter = estimateScatter(undeclaredSeries.flatMap(listDifferences)) ?? Infinity;
  for (const series of group) {
    // Declared noise already bounds the error from below. With a margin too, 2% of falls by 17 deviations were missed.
    const ownScatter = estimateScatter(listDifferences(series), undeclaredSeries.includes(series)) ?? 0;
    for (const report of series) {
      const { value, record_count: count, deviation } = report;
      // A record's variance is taken to be that of a Bernoulli variable for a fraction, and of an exponential otherwise.
      const recordVariance = isFraction ? value * (1 - value) + 1 / count : value ** 2;
      const scatter = Math.max(ownScatter, deviation === undefined ? commonScatter : 0);
      report.error = Math.sqrt(Math.max((deviation ?? 0) ** 2 + recordVariance / count, scatter ** 2 / count));
    }
  }
  return reports;
}

const countRecords = (reports) => computeSum(reports.map((report) => report.record_count));

const computeMean = (reports) =>
  computeSum(reports.map((report) => report.value * report.record_count)) / countRecords(reports);

const computeMeanError = (reports) =>
  Math.sqrt(
    computeSum(reports.map(({ error, record_count: count }) => (Number.isFinite(error) ? error * count : 0) ** 2)),
  ) / countRecords(reports);

/**
 * A mean `isShifted` if sites that joined or left account for more of its change than its standard error. That part is
 * the change of the mean, less the change among the sites that reported both versions.
 */
export function listMeans(reports, { versions } = { versions: [] }, metric) {
  // Only the cluster has the histograms from which it pools a metric of scores.
  const clusterMeans = new Map(versions.map(({ version, means }) => [version, getOwnValue(means, metric)]));
  const groups = [...Map.groupBy(reports, (report) => report.version).values()];
  return groups.map((group, index) => {
    const previousGroup = groups[index - 1] ?? group;
    const selectCommon = (left, right) => {
      const sites = new Set(right.map((report) => report.site));
      return left.filter((report) => sites.has(report.site));
    };
    const [common, previousCommon] = [selectCommon(group, previousGroup), selectCommon(previousGroup, group)];
    const value = computeMean(group);
    const shift = value - computeMean(common) - (computeMean(previousGroup) - computeMean(previousCommon));
    const clusterMean = clusterMeans.get(group[0].version);
    return {
      version: group[0].version,
      value: clusterMean?.deviation === undefined ? value : clusterMean.mean,
      siteCount: group.length,
      joinedCount: group.length - common.length,
      leftCount: previousGroup.length - common.length,
      isShifted: !common.length || Math.abs(shift) > computeMeanError(common),
    };
  });
}
