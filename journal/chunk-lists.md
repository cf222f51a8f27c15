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

These were rejected by reasoning, and none was built. The first plan had lists in memory only. The client of 0.3.1 refuted it: for an
acknowledged submission it looks up and uploads, and never begins.

## Measurements

One run each, with real processes on one machine whose load was 40 to 180 on 32 cores. 565a8f95 is a release build and this change a
development build, so compare bytes, and times only by their growth. Stripes have 16 bytes, and the counts are real.

**Begins alone.** 12 nodes; each site lists 1,000 of 6,144 experts of 12 stripes. Figures are for each chunk.

| | 565a8f95, 100 sites | This change, 100 sites | 400 sites |
|---|---|---|---|
| Log | 58.8 B | 0.98 B | 0.98 B |
| The leader sends | 650 B | 34 B | 26 B |
| Each other node sends | 5 B | 13 B | 14 B |
| Growth of the median node's memory | 175 B | 45 B | 25 B (121 MB) |
| Largest peak of a node | 450 MB | 198 MB | 269 MB |
| Median duration of a begin, on loopback | 0.14 s | 0.09 s | 0.10 s |

The log still has 12 bytes for each expert of each site. A node's lists took 91 MB of disk at 400 sites. That is 4 in N of all entries.
A begin waits for no list. On six nodes in three regions 70 ms apart, the median of 40 begins of 300 chunks took 0.15 s before and now.
With 4,800 chunks it took 0.18 s before and takes 0.16 s now, with this release's pipelined appends.

**The audit.** The nodes' CPU time for a chunk, at 300, 3,000 and 12,000 chunks a submission: 442, 830 and 1,938 µs before, and 367, 363
and 417 µs now. A submission of 66,024 chunks was audited in 22 s.

**Stored chunks.** Three nodes each held 1.02 million chunks of one round, in 73,752 stripes. An idle node had 170 MB.

| | After the uploads | Peak, at the close | After a restart |
|---|---|---|---|
| With the compact store index | 680 to 700 MB | 1,050 to 1,100 MB | 440 MB |
| And a stripe's chunks in a sorted vector | 570 to 590 MB | 820 to 880 MB | 430 MB |

The index's own gain was not measured. Its entry has 84 bytes instead of 224, before the trees' unused slots.

With 400 sites on 12 nodes, a node holds 1.2 million chunks of each round, and two earlier rounds. That was not run: it takes 15 GB of disk
a node. Scaled from the second row it is 1.0 GB at the close and up to 0.6 GB for the earlier rounds, and real chunks add 0.3 GB of
buffers. This overstates the cost of the stripes, about 2.6 KB each at a close, of which such a node has a quarter.
**So the aim of 1.5 GB is not shown.** The
largest remaining part is the index of the retained rounds, which could stay in the segments' footers until an audit needs it.

**The simulation.** 100 new seeds passed in each of its eight modes. Its check of P1 now takes the hashes from the sites' requests.

## What it costs

- An upload to a node that does not hold the stripe takes one more round trip, as behind a load balancer. So does one to a replica that
  was down at the begin, or that joined later.
- Each node writes and fsyncs one small file for each submission, in the background.
- The account can exceed the disk space. It is exact unless a submission's chunks have many different sizes.
- `leader_whose_link_is_full_of_repeated_appends_is_replaced` failed with the first commit: none of its 30 trials completed. In four logged trials no
  list was missing, and the copies of chunks timed out as in M2b. The test had passed only when a trial escaped M2b, which is now fixed.

## Models with more than 2^18 stripes

The store's keys always had 32 bits for the stripe. Only `MAX_STRIPE_COUNT` limited them, and the design for studies reserved the upper 14
bits. The split is now **21 bits for the stripe and 11 for a study**, so every existing key is one of study 0 and no store is migrated. A
chunk's key needs no study if the id includes it. More stripes than 2^21 would not fit the entry that publishes a version.

A version of DeepSeek-V3 has 42 MB of hashes, so the limit on an entry rose to 128 MiB, and that on the creating request to 256 MiB.
A layout with more than 2^18 stripes needs feature level 5.

| 14,848 experts of 84 stripes on three nodes, each with all 1,247,256 | |
|---|---|
| Import | 440 s, with one election |
| Three sites of 100 experts | Accepted; published 5.2 s after the close; the audit matched in 23 s |
| A node's memory | 1.2 GB idle, and a peak of 2.0 GB |
| Restart of a node | Ready after 11 s |

A node was reported as down for 0.5 s at the publication. Every publication still carries all hashes, and the account regroups all stripes
inside that entry. A site's sync, a backup and a restore were not run at this size.
