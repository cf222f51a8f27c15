// The selected site's verdicts in the rounds of the history's page. The panel stays at the window's bottom edge.

import { createBadge, createElement, createLink, createNote, createTable, createWrappedText } from "./dom.js";
import { findElement, replaceContent } from "./dom.js";
import { ABSENT, formatDate } from "./format.js";

/** For each reason, its short form and its explanation. */
const REFUSAL_REASONS = {
  duplicate: ["second submission", "Another submission for this base version already counts."],
  unknown_base: ["unpublished base", "Its base version was not published. The site must sync and train again."],
  stale_base: [
    "base too old",
    "Its base version was older than max_staleness allows, or than a revert. The site must sync and train again.",
  ],
  superseded: ["replaced", "The site began two later submissions before this upload ended."],
  expired: ["upload not finished", "The base version became too old before the upload ended. Check the site's link."],
  outlier: [
    "outlier",
    "Its counts or deltas were far larger than the other sites'. Check the site's learning rate and counts.",
  ],
  study_finished: ["study finished", "The operator had finished the study."],
  reserved_expert: ["reserved expert", "It had an expert that is reserved for other sites."],
  wrong_package: ["wrong package", "It was not produced by the study's package. The site must run moefed site agent."],
};

export const formatRefusalReason = (reason) => REFUSAL_REASONS[reason]?.[0] ?? reason;

function explainVerdict({ status, reason }) {
  if (status === "accepted") return "Counted.";
  if (status === "deferred") return "It missed its own round, and counts in this one at full weight.";
  return REFUSAL_REASONS[reason]?.[1] ?? reason ?? ABSENT;
}

export function renderVerdicts({ selection, verdicts }) {
  findElement("verdicts").hidden = selection.site === null;
  replaceContent("site-name", `Verdicts of ${selection.site}`);
  replaceContent("close-verdicts", createLink("deselect-site", "Close", { site: null }));
  if (!verdicts) return;
  const columns = [
    { title: "Time", isSecondary: true, getCell: (verdict) => (verdict.timeMs ? formatDate(verdict.timeMs) : ABSENT) },
    { title: "Round", isNumeric: true, getCell: (verdict) => verdict.round ?? ABSENT },
    { title: "Base", isNumeric: true, isSecondary: true, getCell: (verdict) => verdict.base_version },
    { title: "Verdict", getCell: (verdict) => createBadge(verdict.status) },
    { title: "Explanation", getCell: (verdict) => createWrappedText(explainVerdict(verdict)) },
    {
      title: "Submission",
      isSecondary: true,
      getCell: ({ submission_id: id }) => createElement("code", { id: `submission-${id}`, title: id }, id.slice(0, 12)),
    },
  ];
  const getRound = (verdict) => verdict.round ?? verdict.base_version + 1;
  const rows = verdicts.toSorted((left, right) => getRound(right) - getRound(left) || right.timeMs - left.timeMs);
  const isSelected = (verdict) => getRound(verdict) === selection.round;
  const missingRounds = selection.round === null ? "the rounds that the history lists" : `round ${selection.round}`;
  const hasVerdict = selection.round === null ? rows.length : rows.some(isSelected);
  replaceContent(
    "site-receipts",
    hasVerdict ? [] : createNote(`No verdict in ${missingRounds}.`),
    rows.length ? createTable(columns, rows, isSelected) : [],
  );
}
