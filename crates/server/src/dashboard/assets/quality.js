// One of the sites' metrics by version: its weighted mean, each site's series, and the sites' values for one version.

import { createLinearAxis, createLogAxis, findRange } from "./axes.js";
import { createBadge, createLink, createNote, createRule, createSvgElement, createSvgText } from "./dom.js";
import { createLimitedTable, createSiteLink, formatClasses, getLinkAttributes, limitItems, replaceContent } from "./dom.js";
import { formatCount, formatPlural, formatValue, shortenName } from "./format.js";
import { listClusterMeans, listMeans, listMetrics, listReports } from "./reports.js";
import { MAX_REPORT_AGE } from "./sources.js";
import { judgeMetric } from "./trends.js";

const WIDTH = matchMedia("(max-width: 800px)").matches ? 380 : 880;
const AREA = { left: 52, right: WIDTH - 20, top: 10, bottom: 206 };
const VIEW_BOX = `0 0 ${WIDTH} 240`;
const DIGIT_WIDTH = 7;
/** With more versions, only the shifted means have points. */
const MAX_POINT_COUNT = 100;
const MAX_SERIES_COUNT = 500;
/** Positive values that differ by more than this factor get a logarithmic axis, so that an outlier flattens no line. */
const MAX_LINEAR_RATIO = 50;

function createValueAxis(values) {
  const [minimum, maximum] = findRange(values);
  const isLogarithmic = minimum > 0 && maximum > Math.max(1, MAX_LINEAR_RATIO * minimum);
  return (isLogarithmic ? createLogAxis : createLinearAxis)(values, AREA.bottom, AREA.top);
}

/** Places `versions` at equal distances, because a restore skips about 10^12 version numbers. */
function createVersionAxis(versions) {
  const indexes = new Map(versions.map((version, index) => [version, index]));
  const labelWidth = DIGIT_WIDTH * (String(versions.at(-1)).length + 2);
  const minStep = Math.ceil((versions.length * labelWidth) / (AREA.right - AREA.left));
  const { ticks, project } = createLinearAxis([...indexes.values()], AREA.left, AREA.right, minStep);
  return {
    ticks: ticks.filter((index) => project(index) + labelWidth / 2 <= WIDTH).map((index) => versions[index]),
    project: (version) => project(indexes.get(version)),
  };
}

function describeReporters({ siteCount, joinedCount, leftCount }) {
  const changes = [joinedCount && `${joinedCount} more`, leftCount && `${leftCount} missing`].filter(Boolean);
  return formatPlural(siteCount, "site") + (changes.length ? ` (${changes.join(", ")})` : "");
}

function createPlot({ metric, worseningSites }, reports, means, comparedMeans, best, selection) {
  const seriesBySite = Map.groupBy(reports, (report) => report.site);
  const shownSeries = limitItems([...seriesBySite], MAX_SERIES_COUNT, ([site]) => worseningSites.has(site));
  const selectedSeries = seriesBySite.get(selection.site) ?? [];
  const versions = new Set([...means, ...comparedMeans].map((point) => point.version));
  const xAxis = createVersionAxis([...versions].sort((left, right) => left - right));
  const yAxis = createValueAxis([...reports, ...comparedMeans].map((report) => report.value));
  // The first point is repeated, so that a series with one point is drawn as a dot.
  const createLine = (series, className) => {
    const points = [series[0], ...series].map(
      ({ version, value }) => `${xAxis.project(version)},${yAxis.project(value)}`,
    );
    return createSvgElement("polyline", { class: className, points: points.join(" ") });
  };
  const createTarget = (change, title, shape) =>
    createSvgElement("a", getLinkAttributes(change), createSvgElement("title", {}, title), shape);
  const createPoint = (mean) => {
    const { version, value } = mean;
    const flags = { shifted: mean.isShifted, best: version === best?.version, selected: version === selection.round };
    const attributes = {
      cx: xAxis.project(version),
      cy: yAxis.project(value),
      r: version === best?.version ? 6 : 4,
      class: formatClasses("mean", flags),
    };
    const title = `Version ${version}: ${formatValue(value)}, ${describeReporters(mean)}`;
    return createTarget({ round: version }, title, createSvgElement("circle", attributes));
  };
  const shiftIndexes = [...means.keys()].filter((index) => means[index].isShifted);
  const hasPoint = ({ version, isShifted }) =>
    isShifted || means.length <= MAX_POINT_COUNT || [best?.version, selection.round].includes(version);
  return createSvgElement(
    "svg",
    {
      viewBox: VIEW_BOX,
      role: "img",
      "aria-label": `${metric} by version`,
      style: { "--site-opacity": Math.max(0.06, 1.2 / Math.sqrt(shownSeries.length)) },
    },
    yAxis.ticks.map((tick) => createRule(AREA, yAxis.project(tick), "grid")),
    yAxis.ticks.map((tick) => createSvgText(AREA.left - 10, yAxis.project(tick) + 4, "end", formatValue(tick, 7))),
    xAxis.ticks.map((tick) => createSvgText(xAxis.project(tick), AREA.bottom + 16, "middle", tick)),
    createSvgText((AREA.left + AREA.right) / 2, AREA.bottom + 32, "middle", "version"),
    shownSeries.map(([site, series]) => {
      const className = formatClasses("site", { single: series.length === 1, worsening: worseningSites.has(site) });
      return createTarget({ site }, site, createLine(series, className));
    }),
    comparedMeans.length ? createLine(comparedMeans, "compared") : [],
    [0, ...shiftIndexes].map((start, index) => createLine(means.slice(start, shiftIndexes[index]), "mean")),
    shiftIndexes.map((index) => createLine(means.slice(index - 1, index + 1), "mean shifted")),
    selectedSeries.length ? createLine(selectedSeries, `highlighted ${selectedSeries.length > 1 ? "" : "single"}`) : [],
    means.filter(hasPoint).map(createPoint),
  );
}

function renderSiteValues(state, metric, reports, means) {
  const { selection } = state;
  const lacksSites = (mean) => mean.isShifted && mean.leftCount > 0;
  const mean =
    selection.round === null
      ? (means.slice(-MAX_REPORT_AGE - 1).findLast((candidate) => !lacksSites(candidate)) ?? means.at(-1))
      : (means.findLast(({ version }) => version <= selection.round) ?? means[0]);
  const { worseningSites } = judgeMetric(state, metric, mean.version);
  const getRank = ({ site }) => Number(worseningSites.has(site));
  const rows = reports
    .filter((report) => report.version === mean.version)
    .sort((left, right) => getRank(right) - getRank(left) || right.value - left.value);
  const columns = [
    { title: "Site", getCell: ({ site }) => createSiteLink("quality-of", site) },
    { title: shortenName(metric), isNumeric: true, getCell: (report) => formatValue(report.value) },
    { title: "Records", isNumeric: true, isSecondary: true, getCell: (report) => formatCount(report.record_count) },
    { title: "", getCell: ({ site }) => (worseningSites.has(site) ? createBadge("worsening", "getting worse") : "") },
  ];
  const isSelected = ({ site }) => site === selection.site;
  const note = mean.isShifted ? `, ${describeReporters(mean)}` : "";
  replaceContent("quality-version", `version ${mean.version}, mean ${formatValue(mean.value)}${note}`);
  replaceContent(
    "quality-table",
    createLimitedTable(columns, rows, isSelected, (count) => `${count} more sites.`),
  );
}

function describeComparison({ selection, comparison, failures }, comparedMeans, metric) {
  const absence = failures.comparison ?? (comparison ? `no report of ${metric}` : "loading");
  return comparedMeans.length ? `mean of ${selection.compare}` : `${selection.compare}: ${absence}`;
}

export function renderQuality(state) {
  const { evaluations, selection } = state;
  const metrics = listMetrics(evaluations);
  const metric = [selection.metric, evaluations.best?.metric, "loss", metrics[0]].find((name) =>
    metrics.includes(name),
  );
  replaceContent(
    "metrics",
    metrics.map((name) => createLink(`metric-${name}`, name, { metric: name }, { "aria-current": name === metric })),
  );
  if (!metrics.length) {
    for (const id of ["quality-version", "quality-table", "quality-legend"]) replaceContent(id);
    return replaceContent(
      "quality-plot",
      createNote("No site has reported a metric. A training script does so with report_metrics."),
    );
  }
  const [reports, judgement] = [listReports(evaluations, metric), judgeMetric(state, metric)];
  const means = listMeans(reports, evaluations, metric);
  const best = evaluations.best?.metric === metric ? evaluations.best : null;
  const comparedMeans = state.comparison ? listClusterMeans(state.comparison, metric) : [];
  replaceContent("quality-plot", createPlot(judgement, reports, means, comparedMeans, best, selection));
  replaceContent(
    "quality-legend",
    createBadge("mean", "mean, weighted by records"),
    means.some((mean) => mean.isShifted) ? createBadge("mean shifted", "shifted by other reporters") : [],
    selection.compare ? createBadge("compared", describeComparison(state, comparedMeans, metric)) : [],
    createBadge("site", "each site"),
    judgement.worseningSites.size ? createBadge("worsening", "getting worse") : [],
    reports.some(({ site }) => site === selection.site) ? createBadge("highlighted", shortenName(selection.site)) : [],
    best ? createBadge("best", `best: version ${best.version}, ${formatValue(best.mean)}`) : [],
  );
  renderSiteValues(state, metric, reports, means);
}
