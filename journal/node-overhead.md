# A node's memory per site, idle CPU, and repair under load

All figures are single runs on a shared 32-core machine at load 60 to 300, where the nodes were short of CPU. That fills
their upload budgets, so the memory figures are on the high side. No run had a violation.

## Memory and the number of sites

The target is a node's sums plus 512 MB, at any number of sites. On `baseline`, `hot-experts` took 604 MB at 100 sites and
1,091 MB at 400. The table has the peak resident memory of the largest node, in MB. "Split" is mimalloc for objects of up
to 8 KiB and one glibc heap for the rest; the last two columns also evict released versions (soak.md).

    moefed simulate --workload hot-experts --experts 64 --sites N --rounds 3 --retained-rounds 1 --no-training \
        --close-early --round-duration 5m

| Run | Sums, estimated at 8 bytes a parameter | mimalloc | One glibc heap | Split |
|---|---|---|---|---|
| `hot-experts`, 40 sites | at most 77 | | 144 | 156 |
| `hot-experts`, 100 sites | at most 77 | 407 | 206 | 199 |
| `hot-experts`, 400 sites | at most 77 | 796 | 353 | 354 |
| `meridale`, 400 sites, 256 experts of 250 KB | 77 | | | 583 |
| `meridale`, 4 sites, 8 experts of 40 MB, unthrottled | 204 | | 625 | 662 |
| `meridale`, 12 sites, 8 experts of 40 MB, unthrottled | 300 | | 770 | 752 |

A histogram of live allocations by size, at the peak of `hot-experts` with 250 KB experts, shows what the sites cost:

| Size of the allocation | 40 sites | 400 sites | Attributed to |
|---|---|---|---|
| 40 to 44 KiB | 8 MB | 66 MB | Chunks in flight, which `upload_memory_bytes` bounds |
| Up to 24 KiB | under 4 MB in each 4 KiB class | 104 MB | TLS and HTTP/2 buffers, requests in progress, manifests |

So memory is **not constant** in the number of sites. Payloads are bounded by the budgets, but about 0.25 MB a site
remains, and only the connection limit bounds that. It was left, because most of those sizes are the buffers of rustls
and h2. Every run of the last two columns met the target, `meridale` at 400 sites by only 6 MB. The limits of the caches
(256 MiB), of uploads (192 MiB) and of downloads add up to more than 512 MB, so an overloaded node with a large model can
exceed it. Lower `upload_memory_bytes` and `download_memory_bytes` where that matters.

Wrong guess: the per-site growth was not mainly connections. More than half of it, 390 MB down to 150 MB between 100 and
400 sites, went with the allocator and the eviction. With mimalloc at 100 sites, turning transparent huge pages off saved
116 MB; a purge delay of 100 ms saved 28 MB with 250 KB experts.

## Idle CPU

Twelve nodes retained 1,200 submissions of 2 KB experts, and 100 sites stayed connected. Over 20 s, from `schedstat`:

| | Follower | Ledger leader | A follower's context switches a second |
|---|---|---|---|
| Before | 0.055 core | 0.098 core | 950 |
| After | 0.018 core | 0.067 core | 190 |

The changes were measured together, and with the change of allocator.

- The scrubber charged a read at least 16 KiB, which allowed 256 reads a second with several thread wake-ups each. The
  minimum is now 256 KiB. Chunks of about that size or more are scrubbed nearly as fast as before.
- Repair compared the store with the ledger four times a second, and release every 5 s, at a cost that grows with the
  retained submissions. Both now skip the comparison while the applied index and the store's revision are unchanged.
- In a run on several machines, every `simulate node` polled the status, which probes every node: 100 supervisors at 10 Hz
  ask for 1,000 probes a second of each node. They now poll the round, which has the two counts that they need. This
  was found by reading the code, and its gain was not measured.

The remaining profile is flat, and a third of it is the kernel. A follower answers 17 heartbeats a second, Raft's and the
controller's, and the leader sends that many to each node. Their intervals set the time to detect a failure, so they
are unchanged.

## Repair under load

A restarted node repaired at 200 MiB/s regardless of uploads. Its rate is now the configured one less a moving average of
the node's upload rate, and at least an eighth of the configured one, so that sustained uploads cannot starve it. Chunks
that a closing round needs are fetched without any limit, as before. A unit test covers the rate; the effect on upload
latency was not measured.

## The demo

On two cores (`taskset`), `moefed demo` took 52 s. Its 30 processes peaked at 1.16 GB of summed resident memory, or
0.55 GB with shared pages counted once, and at 0.71 GB of temporary files. With mimalloc and the old caches it took 2.16
and 1.57 GB. No process or file remained after a full run, or after SIGINT at 0.3, 2 and 20 s.
