# Chunk lists outside the ledger

A model wrote this entry. All data is synthetic.

## The problem

Release 0.3.1 put each manifest into the log. Every node received and kept the hash of every chunk, although it holds 3 in N of them:
59 bytes of log and about 280 bytes of memory for each chunk. The leader sent 59 (N - 1) bytes for each, and N grows with the sites.

## Who needs a chunk's hash

| Reader | Needs | Gets it from, at feature level 5 |
|---|---|---|
| The ledger: admission, the account, the commit's epoch check | The stripes, and a bound on their sizes | The `ManifestSummary` in the entry |
| Repair, moves, release, the round's plan | Which pairs of submission and stripe exist | The same |
| The node that takes a chunk from a site | The hash and the length, before the bytes | Its chunk list, or one request to other nodes |
| A replica that takes a copy or fetches a chunk | The hash, with the bytes | The sender |
| An audit or an export | The whole manifest | The record headers in the replicas' stores |

Only the third row needs a list, and only until the round is published. Each stored chunk already has its own entry: the store's
checksummed record header holds the submission, the stripe, the hash and the length.

## The design

- A begin proposes a `ManifestSummary`: the manifest with *runs* in place of its chunks. A run is a range of stripes and the length of
  its longest chunk. There are at most 64 runs and two for each expert.
- Beside the proposal, and without waiting, the node keeps the whole list and sends each entry to three nodes that are up: the
  stripe's holders, and other nodes in place of those that are down. They write it to `chunk-lists/`, and delete it after the publication.
- A node that lacks an entry asks the stripe's holders, and then all nodes. They answer from their lists and from their stores.
- If no node has the entry, the upload and the commit answer 404. Sites of every release then begin again, which brings the list back.

## Why it is safe

1. **A stored chunk has its manifest's hash.** The id is the hash of the manifest, so a submission and a stripe determine one hash forever.
   An entry comes only from a node that computed the id from the manifest, or from a record header. The first node verifies the site's
   bytes against an entry, and each later copy is verified against the hash that its sender states. By induction every header has the
   manifest's hash. No list can be outdated, so lists need no epoch and no order.
2. **An entry is as durable as its chunk**, because it is in the same record. Whatever keeps, repairs or moves a chunk does so for its entry.
3. **The commit is unchanged.** It confirms the stripes of the summary on a majority, and one entry orders the whole submission. No
   list takes part, so the loss of all lists loses no acknowledged data, and blocks no publication.
4. **The audit still trusts no node.** The manifest that is assembled from the headers must hash to the id in the round's record.
5. **A lost chunk can come from the spool.** Its entry is on three nodes that were up at the begin, and on the begin's node. One of them
   survives any two nodes, or a region and a node. Any node finds it there, also a replica that joined later.
6. **The account stays an upper bound**, because a run counts each chunk at the longest length.

Submissions that began below level 5 keep their chunks in the ledger until they are released. Nothing is migrated, and backups have no manifests.

What is weaker: a site of 0.3.1 sends a lost chunk again without a begin. If every copy of the chunk *and* of its entry is lost, that
site must repeat its `submit`. Later sites begin again by themselves.

## Options that lost

| Option | Why |
|---|---|
| One blob for each replica set, with its hash in the ledger | Sets are not stable: a move or a substitute changes single stripes. The ledger would need the placement of each begin, and up to 220 hashes on 12 nodes. A list on a majority is also lost with the two nodes that lose the chunk |
| A Merkle root in the ledger, and a proof with each part | A node's stripes are every fourth, so the proof is as large as the entries that it omits. It guards against lying nodes, which the audit does already |
| Lists only in memory | A site of 0.3.1 could not send a lost chunk after all nodes had restarted |
| Lists in the store's chunk segments | They would be lost together with the chunks, and take 4 KiB each in the account |
| One total for each replica set in the account | It is wrong after the first move |
