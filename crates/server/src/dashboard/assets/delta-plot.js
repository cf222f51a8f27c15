// Each site's largest delta against its token count, on logarithmic axes, with the outliers named.

import { createLogAxis } from "./axes.js";
import { createNote, createRule, createSvgElement, createSvgText, getLinkAttributes } from "./dom.js";
import { limitItems, replaceContent } from "./dom.js";
import { formatCount, formatMagnitude, formatPlural, shortenName } from "./format.js";

const AREA = { left: 44, right: 404, top: 8, bottom: 274 };
const VIEW_BOX = "0 0 420 310";
const MAX_LABEL_COUNT = 8;
const MAX_POINT_COUNT = 1000;

export function renderDeltaPlot(state) {
  const { median_delta: median, outlier_factor: outlierFactor } = state.shownRound;
  const sites = state.shownRound.sites.filter((site) => site.largest_delta !== null);
  if (!sites.length) return replaceContent("delta-plot", createNote("No delta of this round has been measured."));
  const xAxis = createLogAxis(
    sites.map((site) => site.token_count),
    AREA.left,
    AREA.right,
  );
  const yAxis = createLogAxis(
    sites.map((site) => site.largest_delta),
    AREA.bottom,
    AREA.top,
  );
  const createPoint = (site) => {
    const isSelected = site.name === state.selection.site;
    const attributes = {
      cx: xAxis.project(site.token_count),
      cy: yAxis.project(site.largest_delta),
      r: site.is_outlier || isSelected ? 4.5 : 2.5,
      class: `${site.is_outlier ? "outlier" : ""} ${isSelected ? "selected" : ""}`,
    };
    const title = createSvgElement("title", {}, `${site.name}: ${formatMagnitude(site.largest_delta)}`);
    return createSvgElement("a", getLinkAttributes({ site: site.name }), title, createSvgElement("circle", attributes));
  };
  const createLabel = (site) => {
    const [x, y] = [xAxis.project(site.token_count), yAxis.project(site.largest_delta) + 4];
    const isOnLeftHalf = x < (AREA.left + AREA.right) / 2;
    return createSvgText(
      x + (isOnLeftHalf ? 8 : -8),
      y,
      isOnLeftHalf ? "start" : "end",
      shortenName(site.name),
      "outlier",
    );
  };
  const outliers = sites.filter((site) => site.is_outlier);
  const shownSites = limitItems(sites, MAX_POINT_COUNT, (it) => it.is_outlier || it.name === state.selection.site);
  const plot = createSvgElement(
    "svg",
    { viewBox: VIEW_BOX, role: "img", "aria-label": "Each site's largest delta against its tokens" },
    yAxis.ticks.map((tick) => createRule(AREA, yAxis.project(tick), "grid")),
    yAxis.ticks.map((tick) => createSvgText(AREA.left - 8, yAxis.project(tick) + 4, "end", tick.toExponential(0))),
    xAxis.ticks.map((tick) => createSvgText(xAxis.project(tick), AREA.bottom + 16, "middle", formatCount(tick))),
    createSvgText((AREA.left + AREA.right) / 2, AREA.bottom + 32, "middle", "tokens"),
    shownSites.map(createPoint),
    median === null ? [] : createRule(AREA, yAxis.project(median), "median"),
    outliers.slice(0, MAX_LABEL_COUNT).map(createLabel),
  );
  const comparison =
    median === null
      ? ""
      : `${formatPlural(outliers.length, "outlier")}: ` +
        `over ${outlierFactor} times above or below the median, ${formatMagnitude(median)}. `;
  const subject = shownSites.length < sites.length ? `${shownSites.length} of ${sites.length} sites` : "each site";
  const caption = `Largest absolute delta of ${subject}. ${comparison}Private steps are not compared.`;
  replaceContent("delta-plot", plot, createNote(caption));
}
