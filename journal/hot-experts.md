# Spreading hot experts over the nodes

`experiments/design_variants` has left the tree, and is in commit 230fec8.

## Problem

In `hot-experts`, 300 sites update the same five experts, and the five change every round without warning. The target is
a busiest node within 1.1 times the mean, on 12 nodes, in every round.

## Options

All three are in `experiments/design_variants/variants.patch`, which applies to commit afc782e.

| Option | Switch | Placement |
|---|---|---|
| One stripe, fixed | `MOEFED_ONE_STRIPE=1` | Each expert lives on three consecutive nodes of a ring |
| One stripe, by load | also `MOEFED_STRIPE_LOADS` | Busiest expert first, each on the three least loaded nodes. It is given round 1's exact loads in advance, which no real predictor would have |
| Striped | none | Four stripes an expert, whose 12 replicas cover the 12 nodes |

## Measurement

400 sites, 1 MB experts, 12 servers and 12 site machines of 4 cores each. Fixed and striped alternated three times, and
every run was verified.

| | Fixed | By load | Striped |
|---|---|---|---|
| Busiest node over the mean, rounds 1, 2, 3 | 1.25, 1.23, 1.20 | 1.005, 1.88, 1.88 | 1.000, 1.000, 1.000 |
| Median overhead, three runs | 1.42, 1.45, 1.54 s | | 0.99, 1.07, 1.22 s |
| p99 overhead of rounds 2 and 3, six values | 1.9 to 3.2 s | | 1.7 to 2.4 s |
| p99 overhead of round 1, three runs | 2.8 to 3.1 s | | 2.8 to 6.2 s |
| Server CPU per GB | 28.7 to 29.4 s | | 34.4 to 35.4 s |

These machines' network is saturated by this workload (journal/separate-machines.md), so the overheads compare the
options and are not the design's floor.

My first three runs by load gave 1.34, 1.40 and 1.51, which cannot be right for round 1. The controller's planner balances
stripe counts, and had undone the placement. The patch now disables it, and the figures above are from one run on one
machine with 40 KB experts. The ratio does not depend on the size or the machine, but I have no valid timing for it.

## Decision

Striping. Placement by load is perfect while its prediction holds and worse than a blind ring afterwards: it packs the
idle experts onto the nodes that have no hot one, and the next hot experts come from among them. Reacting within the round
would mean copying the expert's retained chunks, 8 GB a round at full size, to each new replica.

Striping costs four times the requests at 1 MB, which is 20% more server CPU, and a slower first round. At 40 MB an expert
needs at least ten requests anyway.
