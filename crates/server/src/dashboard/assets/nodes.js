// Each node's state, its role, the stripes that it leads and holds, and its load in the shown round.

import { createBadge, createBar, createTable, replaceContent } from "./dom.js";
import { ABSENT, findMaximum, formatBytes } from "./format.js";

function createStateBadge(node, status) {
  if (!node.is_reachable) return createBadge("failed", "down");
  if (status.ledger_leader === null) return createBadge("deferred", "no quorum");
  if (node.is_draining) return createBadge("deferred", "draining");
  return node.ready ? createBadge("accepted", "ready") : createBadge("uploading", "catching up");
}

export function renderNodes({ status, shownRound, failures }) {
  const round = shownRound?.round ?? status.open_round;
  const getLoadBytes = (node) => new Map(node.shard?.round_chunk_bytes).get(round);
  const maxLoadBytes = findMaximum(status.nodes.map((node) => getLoadBytes(node) ?? 0));
  // A node measures only the rounds whose chunks it retains.
  const formatLoad = (node) => (getLoadBytes(node) === undefined ? ABSENT : formatBytes(getLoadBytes(node)));
  const formatIfReported = (getBytes) => (node) => (node.shard ? formatBytes(getBytes(node)) : ABSENT);
  const getLedgerRole = (node) => (node.name === status.ledger_leader ? "leader" : node.is_voter ? "voter" : "learner");
  const columns = [
    { title: "Node", getCell: (node) => node.name },
    { title: "Zone", isSecondary: true, getCell: (node) => node.zone ?? ABSENT },
    {
      title: "State",
      getCell: (node) => (failures.status ? createBadge("absent", "unknown") : createStateBadge(node, status)),
    },
    { title: "Ledger", getCell: getLedgerRole },
    { title: "Stripes led", isNumeric: true, getCell: (node) => node.led_stripe_count },
    { title: "Replicas", isNumeric: true, getCell: (node) => node.stripe_count },
    { title: `Load, round ${round}`, isNumeric: true, getCell: formatLoad },
    { title: "", isSecondary: true, getCell: (node) => createBar(getLoadBytes(node) / maxLoadBytes) },
    { title: "Stored", isNumeric: true, getCell: formatIfReported((node) => node.shard.stored_bytes) },
    { title: "Free", isNumeric: true, getCell: formatIfReported((node) => node.shard.available_bytes) },
  ].map((column) => ({ isSecondary: column.isNumeric, ...column }));
  replaceContent("node-table", createTable(columns, status.nodes));
}
