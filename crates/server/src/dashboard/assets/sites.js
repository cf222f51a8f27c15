// Every site's state in the shown round, and one site's verdicts.

import { renderDeltaPlot } from "./delta-plot.js";
import { createBadge, createElement, createLink, createNote, createTable, findElement, replaceContent } from "./dom.js";
import { ABSENT, formatBytes, formatCount, formatMagnitude } from "./format.js";

/** In the order of the progress bar. */
export const SITE_STATES = ["accepted", "deferred", "uploading", "refused", "absent", "suspended", "revoked"];
const ATTENTION_ORDER = ["refused", "deferred", "suspended", "uploading", "accepted", "absent", "revoked"];
const MAX_ROW_COUNT = 500;

const describeSite = (site) => `${site.name}: ${site.state}${site.is_outlier ? ", outlier" : ""}`;

export function renderSites(state) {
  const { shownRound, selection } = state;
  const filter = findElement("site-filter").value.trim().toLowerCase();
  const matchingSites = new Set(shownRound.sites.filter((site) => describeSite(site).toLowerCase().includes(filter)));
  const createCell = (site) => {
    const flags = { outlier: site.is_outlier, dimmed: !matchingSites.has(site), selected: site.name === selection.site };
    const classes = [site.state, ...Object.keys(flags).filter((name) => flags[name])].join(" ");
    const onSelect = () => state.select({ site: site.name });
    return createElement("span", { class: classes, title: describeSite(site), onSelect });
  };
  replaceContent("site-map", shownRound.sites.map(createCell));
  renderSiteTable(state, [...matchingSites]);
  renderDeltaPlot(state);
  renderReceipts(state);
}

function renderSiteTable(state, sites) {
  const getRank = (site) => (site.is_outlier ? -1 : ATTENTION_ORDER.indexOf(site.state));
  const createSiteLink = ({ name }) => createLink(`site-link-${name}`, name, () => state.select({ site: name }));
  const formatIfCounted = (format) => (site) => (site.expert_count ? format(site) : ABSENT);
  const columns = [
    { title: "Site", getCell: createSiteLink },
    { title: "State", getCell: (site) => createBadge(site.state) },
    { title: "Refusals", getCell: (site) => site.refusal_reasons.join(", ") || ABSENT },
    { title: "Experts", isNumeric: true, getCell: formatIfCounted((site) => site.expert_count) },
    { title: "Tokens", isNumeric: true, getCell: formatIfCounted((site) => formatCount(site.token_count)) },
    { title: "Upload", isNumeric: true, getCell: formatIfCounted((site) => formatBytes(site.encoded_bytes)) },
    { title: "Largest delta", isNumeric: true, getCell: (site) => formatMagnitude(site.largest_delta) },
    { title: "", getCell: (site) => (site.is_outlier ? createBadge("outlier") : "") },
  ];
  const rows = sites.toSorted((left, right) => getRank(left) - getRank(right)).slice(0, MAX_ROW_COUNT);
  const omittedCount = sites.length - rows.length;
  replaceContent(
    "site-table",
    createTable(columns, rows, (site) => site.name === state.selection.site),
    omittedCount ? createNote(`${omittedCount} more sites; use the filter to find one.`) : [],
    sites.length ? [] : createNote("No site matches."),
  );
}

function renderReceipts({ selection, receipts }) {
  const columns = [
    { title: "Base", getCell: (receipt) => receipt.base_version },
    { title: "Verdict", getCell: (receipt) => createBadge(receipt.status) },
    { title: "Outcome", getCell: (receipt) => receipt.reason ?? `round ${receipt.round}` },
    { title: "Submission", getCell: (receipt) => createElement("code", {}, receipt.submission_id.slice(0, 12)) },
  ];
  findElement("site-name").textContent = selection.site === null ? "Verdicts" : `Verdicts of ${selection.site}`;
  const note = createNote(selection.site === null ? "Select a site to see its receipts." : "No recent receipt.");
  replaceContent("site-receipts", receipts.length ? createTable(columns, receipts.toReversed()) : note);
}
