// Every site's state in the shown round.

import {
  createBadge,
  createElement,
  createLimitedTable,
  createNote,
  createSiteLink,
  createWrappedText,
  findElement,
  formatClasses,
  getLinkAttributes,
  limitItems,
  replaceContent,
} from "./dom.js";
import { ABSENT, formatBytes, formatCount, formatMagnitude } from "./format.js";
import { formatRefusalReason } from "./verdicts.js";

/** In the order of the progress bar. */
export const SITE_STATES = [
  "accepted",
  "deferred",
  "uploading",
  "stalled",
  "refused",
  "absent",
  "suspended",
  "revoked",
];
const ATTENTION_ORDER = ["refused", "stalled", "deferred", "suspended", "uploading", "accepted", "absent", "revoked"];
const MAX_CELL_COUNT = 1000;

const getRank = (site) => (site.is_outlier ? -1 : ATTENTION_ORDER.indexOf(site.state));
const describeSite = (site) => `${site.name}: ${site.state}${site.is_outlier ? ", outlier" : ""}`;

/** What the site last declared, whichever round is shown. */
function formatPrivacy(privacy) {
  if (!privacy) return ABSENT;
  return privacy.mode === "differential"
    ? `differential, ε ≤ ${Math.ceil(privacy.max_epsilon * 100) / 100}`
    : privacy.mode;
}

export function renderSites(state) {
  const { shownRound, selection } = state;
  const filter = findElement("site-filter").value.trim().toLowerCase();
  const matchingSites = new Set(shownRound.sites.filter((site) => describeSite(site).toLowerCase().includes(filter)));
  const createCell = (site) => {
    const flags = {
      outlier: site.is_outlier,
      dimmed: !matchingSites.has(site),
      selected: site.name === selection.site,
    };
    const classes = formatClasses(site.state, flags);
    return createElement("a", { class: classes, title: describeSite(site), ...getLinkAttributes({ site: site.name }) });
  };
  const rankedSites = [...matchingSites].sort((left, right) => getRank(left) - getRank(right));
  const mappedSites = shownRound.sites.length > MAX_CELL_COUNT ? rankedSites : shownRound.sites;
  replaceContent("site-map", limitItems(mappedSites, MAX_CELL_COUNT, (it) => it.name === selection.site).map(createCell));
  renderSiteTable(state, rankedSites);
}

function renderSiteTable(state, sites) {
  const formatIfCounted = (format) => (site) => (site.expert_count ? format(site) : ABSENT);
  const privacyBySite = new Map(Object.entries(state.status.site_privacy ?? {}));
  const columns = [
    { title: "Site", getCell: (site) => createSiteLink("site-link", site.name) },
    { title: "State", getCell: (site) => createBadge(site.state) },
    {
      title: "Refusals",
      getCell: (site) =>
        createWrappedText([...new Set(site.refusal_reasons)].map(formatRefusalReason).join(", ") || ABSENT),
    },
    {
      title: "Now",
      isSecondary: true,
      getCell: ({ name }) => {
        const siteState = state.failures.siteStates ? undefined : state.siteStates?.get(name);
        return siteState ? createBadge(`now-${siteState}`, siteState.replace("_", " ")) : ABSENT;
      },
    },
    {
      title: "Privacy",
      isSecondary: true,
      getCell: (site) => createWrappedText(formatPrivacy(privacyBySite.get(site.name))),
    },
    { title: "Experts", isNumeric: true, getCell: formatIfCounted((site) => site.expert_count) },
    { title: "Tokens", isNumeric: true, getCell: formatIfCounted((site) => formatCount(site.token_count)) },
    { title: "Upload", isNumeric: true, getCell: formatIfCounted((site) => formatBytes(site.encoded_bytes)) },
    { title: "Largest delta", isNumeric: true, getCell: (site) => formatMagnitude(site.largest_delta) },
    { title: "", getCell: (site) => (site.is_outlier ? createBadge("outlier") : "") },
  ].map((column) => ({ isSecondary: column.isNumeric, ...column }));
  const isSelected = (site) => site.name === state.selection.site;
  replaceContent(
    "site-table",
    state.shownRound.has_all_sites || !sites.length
      ? []
      : createNote("A round at feature level 1 records neither its refusals nor its absent sites."),
    createLimitedTable(columns, sites, isSelected, (count) => `${count} more sites; use the filter to find one.`),
    sites.length ? [] : createNote(state.shownRound.sites.length ? "No site matches." : "No site took part."),
  );
}
