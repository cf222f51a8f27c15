# The baseline

The tag `baseline` is commit `245f406`, the first in which `moefed simulate` runs and verifies whole rounds. It already
has the lossless codec, so `--encoding raw` stands for a system without compression.

## Conditions

Release build, 5 nodes, TLS, three replicas, fsync on, 20/100 Mbps links with a 30 ms round trip, `--retained-rounds 1
--close-early --round-duration 10m`. Site state was on tmpfs. The machine is a 32-core AMD EPYC virtual machine that was
**heavily shared**: the load average was 200 to 300, and these runs together got a few cores, two or three runs at a
time. Each ran once. Bytes and verification results are exact. Times and CPU figures mostly measure that contention, so
build the tag and run it beside a later version before comparing them.

## Results

No run had a violation, and every submission was accepted into its own round.

| Run | Node data | Round wall time, s | Link floor, s | p99 overhead, s | Upload bits | CPU s/GB | Peak RSS, MB |
|---|---|---|---|---|---|---|---|
| `meridale`, 40 sites, no training | disk | 22.1, 18.9, 17.4 | 12.9, 12.4, 12.4 | 7.2 | 21.18 | 28.5 | 1,164 |
| The same, `--encoding raw` | disk | 32.6, 27.4, 25.9 | 18.3, 17.8, 17.8 | 10.6 | 32.52 | 32.2 | 1,208 |
| `hot-experts`, 100 sites | tmpfs | 24.1, 22.2, 21.2 | 12.9, 12.5, 12.4 | 5.7 to 6.4 by round | 21.51 | 24.8 | 604 |
| `hot-experts`, 400 sites | tmpfs | 50.9, 48.1, 77.0 | 12.9, 12.5, 12.4 | 59 | 26.60 | 23.0 | 1,091 |
| `failures`, 400 sites, **250 KB** experts | tmpfs | 107, 127, 48 | 3.3, 3.2, 3.2 | 119 | 30.77 | 63.8 | 950 |
| `meridale`, 4 sites, 8 experts of 40 MB, no training | disk | 64.6, 46.9 | 42.7, 41.2 | 9.5 | 21.00 | 38.0 | 839 |

The `hot-experts` and `failures` runs kept the training times of their default round length: the workload was printed
with `--print-workload` and run from that file. `failures` had 30 site crashes and both leader kills.

## What did not run

`meridale` and `failures` at 400 sites with 1 MB experts did not complete on this machine. They need about 75 GB of
tmpfs and memory, and several hundred CPU-seconds a round.

- With 45 s rounds at load 340 to 560, round 1 counted 60 of 400 submissions in the better of two attempts. In the other,
  nodes missed their heartbeats and the ledger changed its leader every 6 to 15 s.
- With 75 s rounds, rounds 1 and 2 counted 380 and 116. The deferred rest would have filled the memory.
- With `--close-early`, round 1 counted all 400. The run was stopped in round 2, when the machine's free memory fell to
  7 GB. None of these runs was verified.

Raising the processes' priority was a wrong guess: the kernel's autogroup scheduling divides the CPU by login session.

All three workloads later completed at 400 sites with 1 MB experts, on separate machines and a later commit: see
docs/sizing.md. docs/performance.md times this tag on idle machines.

## Findings

- **Overload wastes the uplink.** Lossless uploads took 21.2 bits a parameter at 40 sites, but 26.6 and 30.8 at 400 sites
  on starved nodes. The sites' crashes explain at most 0.5 bits of the second figure. The rest is probably chunks sent again after a refusal or a timeout.
- **Node memory is not independent of the site count in this commit.** On `hot-experts`, four times the sites took
  604 MB to 1,091 MB. At 40 sites of `meridale`, a node needs about 0.3 GB for sums and has 1.2 GB resident. Starved nodes ran
  about 250 threads each, so the allocator's per-thread arenas are a suspect; this was not isolated.
