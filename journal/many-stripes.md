# Models with many stripes

A model wrote this entry and ran its measurements. All data is synthetic.

## The problem

Qwen3-30B-A3B has 6,144 experts in 73,752 stripes, and DeepSeek-V3 14,848 in 1,247,256. With 400 sites of 1,000 experts on 12 nodes, a node
holds 18,438 stripes and 1.2 million chunks a round. The aims were 1 s from the close to the publication, and 1.5 GB beyond the sums.
After [the chunk lists had left the ledger](chunk-lists.md), a close took 5.7 to 8.1 s, and the memory was calculated as 1.9 GB.

## Method

Nodes were real processes on tmpfs, each restricted to 4 of 32 shared cores, at a load of 50 to 220. **Compare CPU times; wall times measure the load.**
A script sent raw chunks over the API, for stripes of 16 bytes. Each row is one run of development builds unless it says otherwise. "Before" is 349cfd86.

*One node's share* is three nodes that each hold 6,144 experts of 3 stripes. It has the stripes and chunks of one of twelve nodes, with a quarter of the placement.
With 400 sites the payloads of sealed chunk segments were discarded and the scrub was off, so those runs were not audited.

## The close

| One node's share: CPU seconds of a node until the version is visible | 200 sites | 400 sites |
|---|---|---|
| Before | 4.35 | 3.0 to 4.6 in three rounds |
| One set of contributors for each expert, and a linear comparison | 2.20 | |
| And batches of small stripes, with the ledger's changes below | | 0.68 to 0.86 in four rounds |

| 12 nodes, a first round: CPU seconds | Leader | Mean |
|---|---|---|
| Before, 2 sites of all experts | 4.23 | 2.39 |
| The sets, and the collection of hashes; 8 sites of 2,000 experts | 1.95 | 1.70 |
| The same build in its second round, whose bases are cached | 1.13 | 0.88 |

| 12 nodes, 73,752 stripes, 8 sites of 1,500 experts: each run's first round | Close to publication, seconds | Mean CPU seconds |
|---|---|---|
| 565a8f95, release build | 4.20, 2.63, 0.83 | 1.53, 1.43, 1.35 |
| Now, development build | 1.40, 1.15 | 0.79, 0.78 |
| Now, release build of b4894b00 | 0.58, 0.43, 0.34 | 0.55, 0.62, 0.58 |

The runs of 565a8f95 alternated with the others, but not one for one. The whole row, with 400 sites on 12 nodes, needs 59 GB a round and was not run on this machine.

- **Sets.** The close built a set for each stripe, by visiting all 4.8 million chunks on one thread, and searched it three times for each chunk. The stripes of an
  expert have the same contributors, so there is now one shared set for each expert, from the 400,000 counts. A sum that equals it needs one pass.
- **Hashes.** While the leader waited for one node, all others repeated their whole reports every 50 ms. A repeated request now names the undecided stripes.
- **Batches.** A base that was not cached cost two thread switches, which were a third of the profile. A task now takes up to 512 KiB of records and reads their bases
  in one blocking call. Its stripes take turns in one slot, so a close that must load chunks has the same concurrency as before. Stripes of the real size stay single.
- **The ledger.** `PublishRound` has only the changed hashes, and the storage account regroups the stripes only when the placement changes. Their own gains were not measured.
  With 3 sites of 100 experts of DeepSeek-V3 the entry has at most 0.9 MB instead of 42 MB (calculated). When all experts change it is as large as before.

I had expected fsyncs to matter. The group commit already writes 4 MiB at a time.

**The roofline.** A node must merge, hash and write 12,292 stripes before the publication. With records of 4 KiB that is 50 MB, or about 0.05 s of a disk, and the leader then
sends 2.5 MB to 11 nodes. The close takes about 40 µs for each stripe in a development build, and no function has more than 5% of the profile. **At the real size the disk decides:**
the stripes have 1.6 MB, so a node writes 19 GB before the publication, which takes 11 to 18 s at 1.1 to 1.8 GB/s (calculated). One second is possible only with small stripes.

## Memory

| One node's share with 400 sites, resident MB | Before | Now |
|---|---|---|
| Before the first close, 1.2 million chunks | 506 | 452 |
| Before the third, 3.6 million | 914 | 716 |
| Peak | 1,062 in three rounds | 767 in four |

The store's index keeps neighboring stripes in sorted vectors: 56 bytes for a chunk, and 16 in its segment's list. The sets of the close no longer double those of the sums.
Real chunks add up to 288 MiB of buffers, which gives about 1.1 GB (calculated). The earlier estimate of 1.9 GB was too high.

Leaving the index of published rounds in the segments' footers would save about 190 MB more. It was not built, because repair, release and the audit all look up keys without I/O.

The placement stores each distinct value once (`StripeTable`), which takes 4 bytes for a stripe instead of 112. Its encoding is unchanged. The controller, the status and the metrics
asked about every stripe under the ledger's lock, and now ask about each distinct placement. The repair scan visits only the versions that may lack weights.

**DeepSeek-V3's 1,247,256 stripes on 12 nodes,** with a release build and 3 sites of 100 experts: the import took 217 s, and two rounds were published 0.31 and 0.35 s after
their closes. The largest node had 0.62 to 0.86 GB, and a peak of 1.11 GB at the creation. That run was not audited. With a quarter of the stripes,
`moefed simulate --workload meridale --private --nodes 12 --sites 3 --experts 14848 --site-experts 100 --expert-bytes 10752 --gate-bytes 12288 --stripe-bytes 512 --rounds 2 --close-early --no-training --round-duration 30m`
verified both versions. A development build did not create the full-size cluster within the command's timeout of a minute, at a load of about 60. Its logs were not kept.

**Not solved:** each retained version costs every node 32 bytes for each stripe of the model, and about 115 for each changed stripe that it holds. With the default series of about 26
versions, DeepSeek-V3 takes 1.0 GB and up to 0.9 GB more (calculated). Such a version has 2.7 TB, so its operator must shorten `version_history` anyway.

## Responses

| 6,144 experts of 12 stripes | Bytes | A node's CPU |
|---|---|---|
| A version's manifest as JSON, which 565a8f95 sends to any site with over 512 experts | 4,996,505 | 32 ms |
| As MessagePack | 2,532,485 | 12 ms |
| And only 1,000 experts, selected by a bitmap | 413,471 | 7 ms |
| And only those that changed, after a round of 100 experts | 6,086 | 5 ms |
| The status; with one expert's stripes | 4,592,497; 4,783 | 63; 12 ms |

A site names the version that it holds and a checksum of its hashes, and the node omits groups only if that checksum is its own. A version's number alone could be that of another study or timeline.
When 400 sites change nearly all experts, the difference gains nothing. A private site that downloads all experts in the background then still gets 2.5 MB a round.

The dashboard polled each expert's contributors and each round's whole record. It now gets totals, one expert's contributors, and summaries. With 6,000 sites and 14,848 experts,
headless Chromium received 0.56 MB/s and held 19,000 elements. A rendering took at most 0.33 s, and a selection showed after 0.55 s. The page was busy for 49% of the time, so a rendering
now waits six times as long as the last one took. It was then busy for 14%.

The status computed its advice at every request, from a dense matrix of sites and experts: 712 MB at that size (calculated). It now does so once a round, from the counts.

At that size `status`, `round show`, `metrics`, `actions`, `account`, `settings`, `experts`, `model inspect`, `model pin`, `site check` and `cluster provision` each took under 1 s.
A sync, an export and a revert took under 3 s, a backup 5.5 s, and the audit of 78,000 chunks 27 s. The audit sends one request for each chunk, so 4.8 million take about half an hour (calculated).

## Permanent records

| 400 sites of 1,000 experts | A round's record | A year (calculated) |
|---|---|---|
| MessagePack maps, as in 565a8f95 | 2,449 KB | 86 GB |
| Exponential Golomb codes of the gaps and the counts | 887 KB | 31 GB |

Every count was 1,000, which takes 12 bits. The choice of 1,000 among 6,144 experts has 3.9 bits for each, so counts with 10 bits of entropy cannot take less than 24 GB.
Keeping only totals after some days would take about 5 GB. It lost, unbuilt, because the records are promised for ever and nothing could restore them.

## Repair

Sixteen concurrent copies each waited for a group commit of 10 ms. Small blobs now get up to 256, within 2 MiB. A node that had lost 49,248 chunks repaired 1,381 a second with 565a8f95,
a release build, and 8,844 now.

After a double loss one replica remains the only source. Each stripe has one substitute, so no copy is sent twice, and the only other copies are in the sites' spools.
