// The heat map of experts, and one expert's contributors and replicas.

import { createBar, createElement, createLink, createNote, createTable, findElement, replaceContent } from "./dom.js";
import { computeSum, findMaximum, formatCount, formatPlural } from "./format.js";

/** Above this heat, a cell is dark enough for light text. */
const DARK_CELL_HEAT = 0.55;

export function renderExperts(state) {
  const { shownRound, selection } = state;
  const tokenCounts = shownRound.experts.map((shares) => computeSum(shares.map((share) => share.token_count)));
  const maxTokenCount = findMaximum(tokenCounts);
  const minTokenCount = tokenCounts.reduce((minimum, count) => Math.min(minimum, count || minimum), maxTokenCount);
  const selectedExpert = selection.expert ?? tokenCounts.indexOf(maxTokenCount);
  const logRange = Math.log(maxTokenCount / minTokenCount);
  const createCell = (tokenCount, expert) => {
    const heat = tokenCount && (logRange ? Math.log(tokenCount / minTokenCount) / logRange : 1);
    const attributes = {
      id: `expert-${expert}`,
      class: !tokenCount ? "unused" : heat > DARK_CELL_HEAT ? "dark" : "",
      title: `Expert ${expert}: ${describeUse(shownRound.experts[expert], tokenCount)}`,
      "aria-pressed": expert === selectedExpert,
      style: { "--heat": `${100 * heat}%` },
      onSelect: () => state.select({ expert }),
    };
    return createElement("button", attributes, expert);
  };
  replaceContent("heat-map", tokenCounts.map(createCell));
  const scale = createElement("span", { class: "scale" });
  const legend = [formatCount(minTokenCount), scale, `${formatCount(maxTokenCount)} tokens, logarithmic`];
  replaceContent("heat-legend", maxTokenCount ? legend : "No expert has been used");
  renderExpertDetail(state, selectedExpert, tokenCounts[selectedExpert]);
}

const describeUse = (shares, tokenCount) => `${formatPlural(shares.length, "site")}, ${formatCount(tokenCount)} tokens`;

function renderExpertDetail(state, expert, tokenCount) {
  const shares = state.shownRound.experts[expert];
  const createSiteLink = (share) => {
    const site = state.shownRound.sites[share.site_index].name;
    return createLink(`contributor-${site}`, site, () => state.select({ site }));
  };
  const formatShare = (share) => `${((100 * share.token_count) / tokenCount).toFixed(1)}%`;
  const shareColumns = [
    { title: "Contributor", getCell: createSiteLink },
    { title: "Tokens", isNumeric: true, getCell: (share) => formatCount(share.token_count) },
    { title: "Share", isNumeric: true, getCell: formatShare },
    { title: "", getCell: (share) => createBar(share.token_count / shares[0].token_count) },
  ];
  const stripeColumns = [
    { title: "Stripe", getCell: ([index]) => index },
    { title: "Leader", getCell: ([, stripe]) => stripe.leader ?? "none is up" },
    { title: "Replicas", getCell: ([, stripe]) => stripe.replicas.join(", ") },
  ];
  findElement("expert-name").textContent = `Expert ${expert}`;
  findElement("expert-use").textContent = describeUse(shares, tokenCount);
  const unusedNote = createNote("No site used this expert, so its weights carry forward unchanged.");
  replaceContent("expert-shares", shares.length ? createTable(shareColumns, shares) : unusedNote);
  replaceContent("expert-stripes", createTable(stripeColumns, [...(state.status.experts[expert]?.stripes ?? []).entries()]));
}
