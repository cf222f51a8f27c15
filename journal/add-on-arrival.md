# When a delta enters the running sum

`experiments/design_variants` has left the tree, and is in commit 230fec8.

## Problem

Sites train as long as they can, so nearly all commits fall in a round's last seconds. Whatever a replica has not summed
by then delays the publication for every site.

## Options

| Option | Work during the round | Work at the close |
|---|---|---|
| At commit | Validate each chunk, then read and decode it a second time when its submission commits | The backlog of the last commits |
| On arrival | Validate and add each chunk in one pass, while the deltas are in the core's cache | Subtract the submissions that missed the close, and add them to the next round afterwards |
| At the close | Validate only | Everything. This remains the path of stripes beyond `sum_memory_bytes` |

The first two share one mechanism: a sum carries the set of chunks that it contains, and weights are computed only when
that set equals the round's. They differ only in the guess that they make beforehand.

## Measurement

`experiments/design_variants/variants.patch` on commit d67378d, with `MOEFED_ADD_AT_COMMIT=1`. `deadline-burst` with 40
sites, 64 experts of 4 MB and 55 s rounds. Three 4-core machines held every stripe, and three more ran the sites. The
variants alternated three times, two rounds each, and every run was verified.

| | On arrival | At commit |
|---|---|---|
| Close to publish, six rounds | 0.23, 0.24, 0.24, 0.25, 0.27, 0.31 s | 0.24, 0.32, 0.83, 0.96, 1.04, 1.39 s |
| p99 overhead, three runs | 1.13, 1.18, 1.25 s | 2.28, 2.30, 2.76 s |
| Server CPU per GB | 22.2 to 23.0 s | 25.6 to 27.0 s |
| Peak node memory | 1.11 to 1.12 GB | 1.37 to 1.50 GB |

## Decision

On arrival. It won on every figure with only 3 GB a node in the round. At production size on 12 nodes, adding at commit
would have to read 66 GB a node from disk in the last seconds.

## What it costs

The close now depends on the stragglers. In the first full-size round (journal/separate-machines.md), 78 of 400
submissions missed the close, and subtracting them took 4.1 s on 2-core nodes. Two guards bound that cost. A replica
starts from zero when that takes fewer operations than subtracting. A straggler's chunk that cannot be read makes it
start from zero too, so data that the round does not need never blocks it.

Not tried: leaving out a submission whose arrival rate predicts that it will be late.
