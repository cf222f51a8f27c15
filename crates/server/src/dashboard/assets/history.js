// The latest versions. Selecting one shows its round in the other views.

import { createLink, createTable, replaceContent } from "./dom.js";
import { ABSENT, formatSeconds } from "./format.js";

export const HISTORY_LENGTH = 20;

/** Reduces a published round's record to its row. */
export function summarizeRound(record) {
  return {
    round: record.round,
    published: new Date(record.published_at_ms).toLocaleTimeString("en-GB"),
    siteCount: new Set(record.contributions.map((contribution) => contribution.site)).size,
    delay: record.due_at_ms === null ? ABSENT : formatSeconds(Math.max(0, record.published_at_ms - record.due_at_ms)),
    revertedTo: record.reverted_to,
  };
}

export function renderHistory(state) {
  const { status, summaries, selection } = state;
  const rows = [{ round: status.open_round, published: "open" }];
  if (status.closing_round !== null) rows.push({ round: status.closing_round, published: "publishing" });
  rows.push(...summaries.values());
  const createRoundLink = ({ round }) =>
    createLink(`round-${round}`, round, () => state.select({ round: round === status.open_round ? null : round }));
  const describeVersion = ({ round, revertedTo }) => {
    const notes = Number.isInteger(revertedTo) ? [`revert to ${revertedTo}`] : [];
    if (status.pinned_versions.includes(round)) notes.push("pinned");
    else if (status.retained_versions.includes(round)) notes.push("retained");
    return notes.join(", ");
  };
  const columns = [
    { title: "Version", getCell: createRoundLink },
    { title: "Published", getCell: (row) => row.published },
    { title: "Sites", isNumeric: true, getCell: (row) => row.siteCount ?? ABSENT },
    { title: "Delay", isNumeric: true, getCell: (row) => row.delay ?? ABSENT },
    { title: "", getCell: describeVersion },
  ];
  replaceContent("history", createTable(columns, rows, (row) => row.round === (selection.round ?? status.open_round)));
}
