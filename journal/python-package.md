# The Python package and real checkpoints

All timings come from a shared 32-core AMD EPYC machine at a load average of 250 to 300, with node and site state on
tmpfs. Wall times there vary by a factor of 1.5 between identical runs; CPU time and memory are steadier.

## Counting routed tokens

The counts are the merge weights, so a wrong count gives a wrong model without any error. Forward hooks, the usual
method, count padding, count evaluation, and count twice under gradient checkpointing.

| Option | Outcome |
|---|---|
| Top k of the router's logits | Not built. Wrong for routers with a selection bias or a capacity limit, and asking transformers for the logits also adds its balancing loss. |
| Forward hook, filtered by `module.training` and grad mode | Not built. Misses training in `eval()` mode, counts validation that forgets `no_grad`, and needs a private PyTorch call to recognise the second pass of checkpointing. |
| Observe the selection in the forward pass, add it when the backward pass reaches the output | Chosen. Evaluation and both kinds of checkpointing need no special case. |

Padding needs a mask, and a plain expert module sees only gathered rows, which no mask can be matched with. There a row
counts if its gradient is not zero. That rule alone is not exact for causal models, whose last token has no gradient: with
the mask ignored, the OLMoE count test fails. So the mask is used wherever the expert indexes are visible. The test
compares with counts taken from the routers of an unobserved copy, for eight model configurations.

Five details look removable. Removing each one alone gave:

| Removed | Result |
|---|---|
| Restoring the mask at the start of a pass's backward | Wrong counts with reentrant checkpointing and two forward passes before one backward |
| Cloning the expert's output before hooking it | No count at all when the model scales the output in place: the hook was on a view |
| Loading through `.data` instead of `.detach()` | Autograd refuses the backward pass once a later micro-batch loads another row of a fused tensor |
| Rounding the base to the model's dtype before subtracting | A bf16 model that took no step changes the f32 masters |
| Clearing the autocast cache after a load | No test failed. The guess that fused tensors need it was wrong for this model. The case that remains is a separate expert called with an empty batch before it is loaded, which now has a test. |

## Never training a stale expert

Hooks miss a model that uses an expert's parameters without calling its module. Filling unloaded experts with NaN would
expose that, but an optimizer with L2 weight decay would copy the NaN into its momentum and keep it after the load, so it
was not built. A gradient hook on each expert parameter raises instead. It costs one pass over the gradient of a parameter
that has unloaded experts. It cannot see a forward-only use.

## Memory and time of a submission

40 experts of 40 MB, `benchmarks/python_submit.py`. The first design (commit 13e8531) read the base into arrays and
subtracted in place: exactly one copy, on paper. With the client's buffers it measured just above one. The second design
hands the client the parameters themselves, and subtracts the cached base as each stripe is encoded.

| PyTorch loop | Extra memory | Client CPU | The CLI's CPU in the same run | Runs |
|---|---|---|---|---|
| Deltas as arrays | 1,628 MB (1.02 copies) | 16.1 s | 10.8 s (ratio 1.49) | 1 |
| Deltas per stripe | 33 MB (0.02 copies) | 10.6 s | 9.3 s (ratio 1.14) | 3 |

The designs were not run alternately, so only the ratios compare. The remaining 14% is probably the second read and hash
of the base, once for the subtraction and once for the encoder, plus the subtraction; it was not profiled. Median wall time
was 0.98 of the CLI's for PyTorch and 0.87 for NumPy, with overlapping ranges (docs/python.md).

The benchmark's first version started a cluster for each repeat and had no warm-up. It showed NumPy at 1.50 of the CLI's
time. Whichever client went first took 14.5 to 18.7 s and the others 7.1 to 12.9 s, presumably because the nodes allocate
their sums on the first submission. The script now discards one submission.

## Clipping and noise

They first ran in NumPy on a copy of the deltas, and moved into the stripe source with the change above: one pass for the
norm, then scale and noise as each stripe is read. The client may read a stripe twice, so the noise is derived from one
secret seed and the stripe's index. `Privacy` is off by default: a useful `clip_norm` depends on the model and the step
count. Its cost in accuracy and in time was not measured.

## The binding

- Each site owns a runtime. With a global one, `close` could not promise that the state directory is unlocked.
- A call runs as a task while Python waits on a channel in 50 ms steps without the GIL. Signal handlers therefore never run
  inside the runtime, and a background upload is the same task without the wait: no Python thread exists.
- Arrays cross as buffers, which the stable ABI has from Python 3.11. That sets the minimum version.

## Checkpoints

- Reads and writes go by offset rather than through a memory map, whose touched pages would count as resident. `cluster
  start` peaked at 165 MB while importing a 1.6 GB model.
- A preset is never chosen automatically, and a backbone has no default role: frozen and shared differ in every round's
  upload by the size of the backbone, and the layout cannot change later. The errors name the options that would work.
- A partial export names a fused tensor's rows `NAME[i]`. Writing the whole tensor with zeros for absent experts would load
  without complaint and give wrong outputs.

## Timing against the CLI

The target is 1.10 times the CLI's time. Runs on a loaded machine gave medians from 0.86 to 1.3. On the idle machine, at commit
120ccdc, five repeats gave 1.075 for NumPy and 1.054 for PyTorch, but Python used 13% and 21% more CPU. That had two causes.

| Cause | Change | Effect |
|---|---|---|
| The interpreter's glibc returned every stripe's buffers to the kernel. The CLI tunes its own allocator. | The module has its own mimalloc, which leaves the rest of the process alone | For 400 MB of deltas, 257,000 to 320,000 page faults and 2.5 CPU seconds became 2,000 to 14,000 and 1.7 (three runs each, not alternated) |
| The PyTorch loop read and hashed the base twice, to subtract it and to encode against it | The encoder passes its base to the source | Not measured by itself. PyTorch now uses no more CPU than NumPy |

A large submission is now encoded twice (journal/site-encoding.md), which adds to both costs. Medians afterwards, as a
fraction of the CLI's, on eight cores that the client shared with three nodes:

| Run | Load average | NumPy, time | PyTorch, time | NumPy, CPU | PyTorch, CPU |
|---|---|---|---|---|---|
| 1,000 Mbps, three repeats | 28 to 32 | 0.99 | 0.98 | 0.99 | 0.92 |
| Unthrottled, three repeats | 32 to 42 | 1.26 | 0.93 | 1.03 | 0.85 |
| Unthrottled, five repeats | 60 to 119 | 0.92 | 0.88 | 0.88 | 0.82 |
| Unthrottled, five repeats | 26 to 36 | 1.02 | 0.98 | 0.98 | 0.92 |

The unthrottled times follow the other load on the machine: the CLI alone took 2.7 to 5.7 s. In the run that missed, NumPy took
0.91, 1.26 and 1.04 times the CLI's time of the same repeat. Over all 13 unthrottled repeats, the medians are 0.98 and 0.92.
The final code has no run on an idle machine.

The allocator keeps some buffers from the sync, so the growth of peak RSS now understates what a submission uses. The CLI's whole
process, at most 126 MB, is the better estimate.

## Meeting a real deadline

The test of `has_time_left` simulates the training clock, because a real deadline would make it depend on the machine's load. It
was tried once for real: 69 MB of deltas, 60 s rounds that another site kept from being empty, and a 15 Mbps link that the planner
was told had 20. All four rounds were accepted, 14.1, 12.0, 7.9 and 3.7 s before the deadline. The early ones ended too soon because
the planner assumes the previous round's compression, and these deltas shrank from 38 to 19 MB. Deltas that grow by more than 15%
from one round to the next can miss the deadline, and are then deferred.

## The figures of release 0.1.0

One submission of 40 experts of 40 MB (synthetic deltas, lossless) to three local nodes, with TLS and state on tmpfs. Client
and nodes shared eight cores of an AMD EPYC virtual machine whose other cores were busy. The table has the median and range of
alternating runs: three at 1,000 Mbps, and 13 unthrottled.

    python benchmarks/python_submit.py --directory /dev/shm [--uplink-mbps 1000]

| Client | 1,000 Mbps | Unthrottled | Client CPU at 1,000 Mbps | Extra memory, worst run |
|---|---|---|---|---|
| `moefed site submit` | 9.05 s (8.99 to 9.06) | 3.12 s (2.72 to 5.70) | 10.8 s | 126 MB, the whole process |
| `moefed.Site.submit` | 8.96 s (8.96 to 8.99) | 3.05 s (2.48 to 5.93) | 10.7 s | 63 MB |
| `TrainingRound.submit`, which also computes the deltas | 8.87 s (8.85 to 8.99) | 2.89 s (2.57 to 4.23) | 10.0 s | 76 MB |

The unthrottled times vary more with the machine's load than between clients. Python's extra memory is the growth of peak RSS
during the call, which leaves out buffers that it reuses from the sync.
