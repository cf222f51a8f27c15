// The heat map and the ranking of experts, and one expert's contributors and replicas.

import { createBar, createElement, createLimitedTable, createLink, createNote, createSiteLink } from "./dom.js";
import { createTable, createWrappedText, replaceContent } from "./dom.js";
import { computeSum, findMaximum, formatCount, formatPlural } from "./format.js";
import { findShownExpert } from "./sources.js";

/** Above this heat, a cell's text takes the card's color. */
const HOT_CELL_HEAT = 0.55;
/** The heat map of a larger model shows one block of this many experts. */
const BLOCK_LENGTH = 256;

const listIndexes = (start, end) => Array.from({ length: end - start }, (_, offset) => start + offset);

/** Returns the least and the largest positive count, and a function that gives the attributes of a count's cell. */
function createHeatScale(tokenCounts) {
  const maximum = findMaximum(tokenCounts);
  const minimum = tokenCounts.reduce((least, count) => Math.min(least, count || least), maximum);
  const logRange = Math.log(maximum / minimum);
  const getAttributes = (tokenCount, title, isCurrent) => {
    const heat = tokenCount && (logRange ? Math.log(tokenCount / minimum) / logRange : 1);
    const className = !tokenCount ? "unused" : heat > HOT_CELL_HEAT ? "hot" : "";
    return { class: className, title, "aria-current": isCurrent, style: { "--heat": `${100 * heat}%` } };
  };
  return { minimum, maximum, getAttributes };
}

/** A block's cell selects its most used expert. */
function renderBlocks(tokenCounts, shownIndex) {
  const blocks = listIndexes(0, Math.ceil(tokenCounts.length / BLOCK_LENGTH)).map((index) =>
    tokenCounts.slice(index * BLOCK_LENGTH, (index + 1) * BLOCK_LENGTH),
  );
  const { getAttributes } = createHeatScale(blocks.map(computeSum));
  const createCell = (counts, index) => {
    const [start, tokenCount] = [index * BLOCK_LENGTH, computeSum(counts)];
    const use = `${counts.filter(Boolean).length} used, ${formatCount(tokenCount)} tokens`;
    const title = `Experts ${start} to ${start + counts.length - 1}: ${use}`;
    const change = { expert: start + counts.indexOf(findMaximum(counts)) };
    return createLink(`block-${index}`, `${start}…`, change, getAttributes(tokenCount, title, index === shownIndex));
  };
  replaceContent("heat-blocks", blocks.length > 1 ? blocks.map(createCell) : []);
}

export function renderExperts(state) {
  const { shownRound, selection } = state;
  const tokenCounts = shownRound.expert_token_counts;
  const selectedExpert = findShownExpert(selection, shownRound);
  const blockIndex = Math.floor(Math.min(selectedExpert, tokenCounts.length - 1) / BLOCK_LENGTH);
  const { minimum, maximum, getAttributes } = createHeatScale(tokenCounts);
  const createCell = (expert) => {
    const title = `Expert ${expert}: ${describeUse(shownRound, expert)}`;
    const attributes = getAttributes(tokenCounts[expert], title, expert === selectedExpert);
    return createLink(`expert-${expert}`, expert, { expert }, attributes);
  };
  const blockEnd = Math.min((blockIndex + 1) * BLOCK_LENGTH, tokenCounts.length);
  renderBlocks(tokenCounts, blockIndex);
  replaceContent("heat-map", listIndexes(blockIndex * BLOCK_LENGTH, blockEnd).map(createCell));
  const scale = createElement("span", { class: "scale" });
  const legend = [formatCount(minimum), scale, `${formatCount(maximum)} tokens, logarithmic`];
  replaceContent("heat-legend", maximum ? legend : "No expert has been used");
  renderRanking(shownRound, selectedExpert);
  renderExpertDetail(state, selectedExpert);
}

function renderRanking({ expert_token_counts: tokenCounts, expert_site_counts: siteCounts }, selectedExpert) {
  const experts = [...tokenCounts.keys()].sort((left, right) => tokenCounts[right] - tokenCounts[left]);
  const columns = [
    { title: "Rank", getCell: ([index]) => index + 1 },
    { title: "Expert", getCell: ([, expert]) => createLink(`ranked-expert-${expert}`, expert, { expert }) },
    { title: "Sites", isNumeric: true, getCell: ([, expert]) => siteCounts[expert] },
    { title: "Tokens", isNumeric: true, getCell: ([, expert]) => formatCount(tokenCounts[expert]) },
  ];
  const isSelected = ([, expert]) => expert === selectedExpert;
  replaceContent(
    "expert-ranking",
    createLimitedTable(columns, [...experts.entries()], isSelected, (count) => `${count} more experts.`),
  );
}

const describeUse = ({ expert_site_counts: siteCounts, expert_token_counts: tokenCounts }, expert) =>
  `${formatPlural(siteCounts[expert] ?? 0, "site")}, ${formatCount(tokenCounts[expert] ?? 0)} tokens`;

function renderExpertDetail({ shownRound, shares, status, selection }, expert) {
  const tokenCount = computeSum((shares ?? []).map((share) => share.token_count));
  const formatShare = (share) => `${((100 * share.token_count) / tokenCount).toFixed(1)}%`;
  const shareColumns = [
    { title: "Contributor", getCell: (share) => createSiteLink("contributor", share.site) },
    { title: "Tokens", isNumeric: true, getCell: (share) => formatCount(share.token_count) },
    { title: "Share", isNumeric: true, getCell: formatShare },
    { title: "", isSecondary: true, getCell: (share) => createBar(share.token_count / shares[0].token_count) },
  ];
  const stripeColumns = [
    { title: "Stripe", getCell: ([index]) => index },
    { title: "Leader", getCell: ([, stripe]) => stripe.leader ?? "none is up" },
    { title: "Replicas", getCell: ([, stripe]) => createWrappedText(stripe.replicas.join(", ")) },
  ];
  replaceContent("expert-name", `Expert ${expert}`);
  replaceContent("expert-use", describeUse(shownRound, expert));
  const unusedNote = createNote(
    expert in shownRound.expert_site_counts ? "No site used this expert in this round." : "The model has no such expert.",
  );
  const isSelected = (share) => share.site === selection.site;
  const createShareTable = () => createLimitedTable(shareColumns, shares, isSelected, (count) => `${count} more sites.`);
  replaceContent("expert-shares", shares?.length ? createShareTable() : unusedNote);
  const stripes = status.experts.find(({ index }) => index === expert)?.stripes ?? [];
  replaceContent("expert-stripes", createTable(stripeColumns, [...stripes.entries()]));
}
