// The heat map and the ranking of experts, and one expert's contributors and replicas.

import {
  createBar,
  createElement,
  createLink,
  createNote,
  createSiteLink,
  createTable,
  replaceContent,
} from "./dom.js";
import { createWrappedText } from "./dom.js";
import { computeSum, findMaximum, formatCount, formatPlural } from "./format.js";

/** Above this heat, a cell's text takes the card's color. */
const HOT_CELL_HEAT = 0.55;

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
      class: !tokenCount ? "unused" : heat > HOT_CELL_HEAT ? "hot" : "",
      title: `Expert ${expert}: ${describeUse(shownRound.experts[expert], tokenCount)}`,
      "aria-current": expert === selectedExpert,
      style: { "--heat": `${100 * heat}%` },
    };
    return createLink(`expert-${expert}`, expert, { expert }, attributes);
  };
  replaceContent("heat-map", tokenCounts.map(createCell));
  const scale = createElement("span", { class: "scale" });
  const legend = [formatCount(minTokenCount), scale, `${formatCount(maxTokenCount)} tokens, logarithmic`];
  replaceContent("heat-legend", maxTokenCount ? legend : "No expert has been used");
  renderRanking(shownRound, tokenCounts, selectedExpert);
  renderExpertDetail(state, selectedExpert, tokenCounts[selectedExpert] ?? 0);
}

function renderRanking(shownRound, tokenCounts, selectedExpert) {
  const experts = [...tokenCounts.keys()].sort((left, right) => tokenCounts[right] - tokenCounts[left]);
  const columns = [
    { title: "Rank", getCell: (_, index) => index + 1 },
    { title: "Expert", getCell: (expert) => createLink(`ranked-expert-${expert}`, expert, { expert }) },
    { title: "Sites", isNumeric: true, getCell: (expert) => shownRound.experts[expert].length },
    { title: "Tokens", isNumeric: true, getCell: (expert) => formatCount(tokenCounts[expert]) },
  ];
  replaceContent(
    "expert-ranking",
    createTable(columns, experts, (expert) => expert === selectedExpert),
  );
}

const describeUse = (shares, tokenCount) => `${formatPlural(shares.length, "site")}, ${formatCount(tokenCount)} tokens`;

function renderExpertDetail(state, expert, tokenCount) {
  const shares = state.shownRound.experts[expert] ?? [];
  const getSiteName = (share) => state.shownRound.sites[share.site_index].name;
  const formatShare = (share) => `${((100 * share.token_count) / tokenCount).toFixed(1)}%`;
  const shareColumns = [
    { title: "Contributor", getCell: (share) => createSiteLink("contributor", getSiteName(share)) },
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
  replaceContent("expert-use", describeUse(shares, tokenCount));
  const unusedNote = createNote(
    expert in state.shownRound.experts ? "No site used this expert in this round." : "The model has no such expert.",
  );
  replaceContent("expert-shares", shares.length ? createTable(shareColumns, shares) : unusedNote);
  replaceContent(
    "expert-stripes",
    createTable(stripeColumns, [...(state.status.experts[expert]?.stripes ?? []).entries()]),
  );
}
