// One page of rounds. Selecting one shows it in the other views.

import { createLink, createTable, createWrappedText, replaceContent } from "./dom.js";
import { ABSENT, formatClock, formatDate, formatSeconds } from "./format.js";
import { getCurrentRound } from "./sources.js";

function formatPublication(record) {
  if (record.published_at_ms !== null) return formatDate(record.published_at_ms);
  return record.closed_at_ms === null ? "open" : "publishing";
}

const formatInterval = (format, startMs, endMs) =>
  startMs === null || endMs === null ? ABSENT : format(Math.max(0, endMs - startMs));

export function renderHistory({ status, records, evaluations, selection }) {
  const createRoundLink = ({ round }) => createLink(`round-${round}`, round, { round });
  const describeVersion = ({ round, reverted_to: revertedTo }) => {
    const notes = revertedTo === null ? [] : [`revert to ${revertedTo}`];
    if (evaluations?.best?.version === round) notes.push("best");
    else if (status.pinned_versions.includes(round)) notes.push("pinned");
    else if (status.retained_versions.includes(round)) notes.push("retained");
    return createWrappedText(notes.join(", "));
  };
  const columns = [
    { title: "Round", getCell: createRoundLink },
    { title: "Published", isSecondary: true, getCell: (record) => createWrappedText(formatPublication(record)) },
    {
      title: "Duration",
      isNumeric: true,
      getCell: (record) => formatInterval(formatClock, record.opened_at_ms, record.closed_at_ms),
    },
    {
      title: "Sites",
      isNumeric: true,
      getCell: (record) => record.site_count,
    },
    {
      title: "Delay",
      isNumeric: true,
      getCell: (record) => formatInterval(formatSeconds, record.due_at_ms, record.published_at_ms),
    },
    { title: "", getCell: describeVersion },
  ];
  replaceContent(
    "history",
    createTable(columns, records.rows, ({ round }) => round === (selection.round ?? getCurrentRound(status))),
  );
  replaceContent(
    "history-pages",
    records.newerPage ? createLink("newer-rounds", "Newer", records.newerPage) : [],
    records.olderPage ? createLink("older-rounds", "Older", records.olderPage) : [],
  );
}
