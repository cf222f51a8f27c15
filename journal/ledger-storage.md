# The ledger's storage, elections and replication

Figures are from `cargo bench -p moefed-consensus` on a shared 32-core machine. Other work kept its load average between 40
and 280, so each figure carries the load at which it was taken.

## The log

The log must run on the `FileSystem` trait, detect corruption, and not stall heartbeats behind chunk writes.

| Option | Result |
|---|---|
| redb | Not built. It would need a backend over the trait, and its ordinary reads verify no checksum. |
| One file, rewritten at each purge | Not built. All voters would rewrite up to 20 MB at about the same entry, with commits waiting. |
| **Segments, one checksummed frame per fsync, contents also in memory** | Chosen. Purging deletes files, and replication never reads the disk. |

A frame is written only after the previous one is durable. So a bad frame with a valid one after it is corruption, and a bad
last frame is a torn write. The distinction matters only for resuming on a majority, where a node that knows it lost data
must not count. Commit and purge positions are written with the next frame and cost no fsync of their own under load.

Beside 16 threads that wrote and synced 2,037 MB/s to the same file system (load 45), proposals took 44 ms at the median
and 125 ms at most, against 7 and 20 ms without them. Read barriers were unaffected, and there was no election in 20 s. I
expected to need preallocated segments for this, and did not build them.

A full disk makes the writer retry the same frame. A leader keeps committing through its followers meanwhile, and hands over
once 64 MiB are unflushed.

## The archive

The ledger emits about two permanent records a round. An append-only file needs an index, a scan at start, and a way past a
corrupt header. Files named by key cannot tell a lost file from an absent key. I chose files named by content hash, with
the key-to-hash index in the replicated state. Any peer's copy can then be verified, and one routine serves snapshot
transfer, scrub and repair on read. The cost is two fsyncs a record and about 100 bytes of state a record, roughly 7 MB a
year, so memory does not level off exactly.

A snapshot waits for the archive records before it. Removing that wait failed no test until one built a backlog first.

## Elections

openraft campaigns after its lease plus a random timeout, which is up to twice the silence that it tolerates. It also
restarts a campaign whose votes take longer than the timeout to fsync, and it knows nothing of the floor. So `leadership.rs`
starts all campaigns: after 800 to 975 ms of silence, with a wait that doubles per failed term. Without the doubling, 7 of
10 seeds commit nothing in 90 s on disks that take up to 6 s a write.

openraft's `quorum_loss_probe_interval` would silence a leader as soon as its 750 ms lease lapses, which a loaded machine
could cause. The leader instead falls silent after 2.4 s without a quorum. That is only needed for one-way partitions.

The longest proposal on another node was 868 to 919 ms over five kills and five pauses of the leader at load 45, and 929 to
1,035 ms at load 270.

## 95 learners

At 500 entries a second of 2 to 40 KB, sending every entry to every learner is 1 GB/s on the leader's link. The first version
did that, with appends to learners limited to 4,000 a second. At load 38 the leader used 2.5 and 2.7 cores in two runs with no
errors, but p99 proposal latency was 910 and 429 ms, and a third of its time was copying and encryption. A third run, under
the profiler, timed out on 19% of requests. One learner instead of 95 gave 5 to 9 ms.

In release 0.1.0, learners fetched large batches from a parent learner, and the limit became 2,000 appends a second. That relay was
[deleted later](tuning.md).

| 95 learners, 10 entries a second (load 170 to 260, one run each) | Leader sends | Leader's cores |
|---|---|---|
| Relay and limit | 6 MB/s | 0.34 |
| Without the relay | 21 MB/s | 0.36 |
| Without the limit | 6 MB/s | 0.46 |

The target of 500 entries a second is **not confirmed**. After the relay was built, the machine's load never fell below 100. The
100 processes were starved, the leader got 0.5 to 0.7 cores, and 20 to 50% of requests timed out with or without the relay.
There was no election in any run. By arithmetic the leader sends to 14 nodes, about 150 MB/s. Measure again on an idle machine.

## The benchmark at release 0.1.0

`cargo bench -p moefed-consensus` runs node processes on loopback with TLS and fsync, and proposes entries of 2 to 40 KB
through a node that does not lead. These figures are from a shared 32-core virtual machine, at load averages of 45 and 270.

| Five voters, 100 entries a second | Load 45 | Load 270 |
|---|---|---|
| Proposal, median | 7 ms | 12 ms |
| Read barrier, median | 5 ms | 7 ms |
| From a proposal's response to its application on that node, median | 0.4 ms | 0.9 ms |
| Longest proposal in each of ten kills and pauses of the leader | 0.87 to 0.92 s | 0.93 to 1.04 s |
| Ready again after restarting one, two or all five | 0.17 to 0.45 s | 0.26 to 0.79 s |
| Ready again after restarting three | not measured | 1.5 s |
| Proposal beside 2 GB/s of synced writes, median and longest | 44 and 125 ms, no election | not measured |
