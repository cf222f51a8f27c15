# A private site's round outside its training

A model wrote this change and its tests.

**Problem.** At the real size, 0.3.1 spent about 190 s of a round outside its training. The target is 60 s at 20/100 Mbps, and 90 s at 20/20.

## Result

`benchmarks/private_round.py --width 160 --hidden-width 520 --vocabulary 512 --uplink-mbps 0.5 --downlink-mbps 2.5` has 256 synthetic experts
of 1 MB on links that are 40 times slower, so its link times are those of the real size. Its host and publication times are not. These are
single runs of release builds, 565a8f95 and d4de2eda, at a load average of 45 to 120 on 32 cores. They leave out each run's first round.

| Seconds | 0.3.1, 20/100 Mbps | Now | 0.3.1, 20/20 | Now |
|---|---|---|---|---|
| Blocking download | 95.8, 95.8 | 5.4, 5.4 | 81.3 | 29.3 |
| Upload | 74.7, 74.3 | 34.8, 34.9 | 73.0 | 34.9 |
| Reserved and not used | 22.0, 22.4 | 6.4, 6.3 | 24.3 | 6.2 |
| All, with the host and the publication | 195.2, 195.1 | 48.4, 48.6 | 183.6 | 73.0 |

At 20/20, 0.3.1 already downloads only the used experts, because this benchmark has no evaluation. One would download all 256, in about 480 s.

| Change, by itself | Gain at 20/100 |
|---|---|
| Only the working set blocks: 40 of 256 experts | 81 s with the bytes of 0.3.1 (calculated). The coarser copies save the other 10 s |
| The reserve leaves out the encoding, and is 1.1 instead of 1.15 times the link time | 16 s, most of it because the upload is shorter. At the real size, 0.3.1 also reserved 18 s for the encoding (calculated) |
| Coarser uploads, in the codec | 40 s |

**Roofline.** The upload's 2.02 MB take 32.3 s on the link, and the gate and working set 5 s, so the floor is 37 s at these bits. The unused reserve is the
largest remainder. The estimate has 1.7 bits where level 5 needs 1.55, so the reserve is 1.26 times the real link time. It stays, because
400 sites of 0.3.1 in three regions needed 1.10 to 1.25 times. A step that exceeds the estimate starts earlier, since its size follows from noisy values alone.

The own loop keeps its rule of 15% of a round. It learns only during the round which experts it uses, so a smaller working set would discard training.

## The background download

Its steps take half a second of the link. They are spread from 15% of the round until 5% before the site's largest upload, with a random phase.

The cache needs two versions: the last whole one for the evaluation, and the arriving one. Measured over 12 noisy rounds of four synthetic
experts of 40 MB, one run each:

| For a GB of f32 weights | f32 files (0.3.1), one version | Encoded chains, two versions |
|---|---|---|
| Written in a round | 1 GB | 0.08 GB |
| On disk: mean, and most | 1 GB | 0.40, 0.54 GB |
| CPU seconds of the download | 1.2 | 0.76; 0.2 in a round that ends no chain |
| CPU seconds of a read | 0.3 to 1.9, into new arrays | 0.8, into a reused one |

Copies as 16-bit integers would write 0.5 GB, and were not built. A blocking sync still decodes and verifies at once, because it must replace
a damaged file while the cluster has that version. So the Python interfaces decode each chain twice. `site sync` decodes it once, while it writes
the output, and repeats the sync with verification only if a file is damaged.

An evaluation's version is fixed at the round's start and at the release. "The newest at the call" would show whether the download or the passes had ended first.

## The first download

Training does not begin before it has ended. A new site has no counts from which to choose a working set, and any expert may run. Routing
only among the experts that have arrived would train the wrong ones, and spend the campaign's census on a false routing. The gain would be one
download, of 294 s at 100 Mbps for an imported model, and a third of that or less once noisy rounds have changed it (calculated).

## CPU time of the interfaces

GB of f32 for each CPU second, from `benchmarks/transfer_cpu.py` with experts of 40 MB: three alternating runs of 565a8f95 and b816ea73, at a load
average of about 100.

| | Lossless, 0.3.1 | Now | Quantized, 0.3.1 | Now |
|---|---|---|---|---|
| `submit`, command line | 0.20 to 0.21 | 0.21 to 0.25 | 0.36 | 0.47 to 0.54 |
| `submit`, NumPy | 0.21 to 0.24 | 0.23 to 0.26 | 0.42 to 0.47 | 0.62 to 0.75 |
| `submit`, own loop | 0.08 to 0.10 | 0.16 to 0.19 | 0.08 to 0.11 | 0.17 to 0.19 |
| `sync`, command line | 0.20 to 0.22 | 0.22 to 0.23 | 0.21 to 0.24 | 0.16 to 0.20 |
| `sync`, NumPy | 0.16 to 0.25 | 0.19 to 0.23 | 0.19 to 0.43 | 0.19 to 0.39 |
| `sync`, own loop | 0.22 to 0.30 | 0.28 to 0.35 | 0.25 to 0.32 | 0.29 to 0.31 |

A model of 2 MB takes at most about 0.1 CPU seconds in every interface. The own loop's `submit` gained by one reused buffer instead of five new arrays
for each expert. A quantized upload gained by keeping the chunks of its first pass, and not encoding them again.

What remains, by `perf`: a read of the base costs about 0.6 s/GB of decoding, 0.23 of BLAKE3 and 0.15 of zeroing. The own loop reads it to check for a
divergence before anything is sent, and again to encode. One pass for both would need the choice of experts to follow the encoding. It also
reads four experts to predict the size, which are all of this benchmark's.

### The command line, export, audit and backup

CPU seconds for two synthetic experts of 40 MB: two alternating runs of 565a8f95 and e202a74e, and one of 9c515234, at a load average of 35 to 80.
NumPy used the extension of 9c515234 in all three later runs. The floors are calculated from the codec's rates, 0.23 s/GB of BLAKE3, 0.35 s/GB
of a durable write, and the 0.04 s that a command takes with a model of 2 MB. They leave out TLS.

| | 0.3.1 | 9c515234 | e202a74e | Floor |
|---|---|---|---|---|
| `site sync`, quantized | 0.36, 0.38 | 0.48 | 0.25, 0.30 | 0.13 |
| `site sync`, f32 | 0.38, 0.49 | 0.40 | 0.30, 0.38 | 0.15 |
| `site submit`, quantized | 0.24, 0.24 | 0.19 | 0.19, 0.19 | 0.11 |
| `site submit`, lossless | 0.38, 0.39 | 0.39 | 0.38, 0.39 | 0.18 |
| NumPy `sync` and read, quantized | 0.21, 0.23 | 0.19 | 0.21, 0.26 | 0.07 |
| NumPy `submit`, quantized | 0.16, 0.20 | 0.12 | 0.12, 0.12 | 0.06 |
| `model export` | 0.26, 0.27 | 0.28 | 0.26, 0.27 | 0.11 |
| `backup create` | 0.27, 0.34 | 0.24 | 0.26, 0.28 | 0.11 |
| `audit` of six submissions | 3.15, 3.20 | 3.01 | 2.76, 2.79 | 0.4 |

With the model of 2 MB, every command takes 0.04 to 0.07 s, and the audit 0.18.

The audit is the worst gap, and **it remains**. Its sum now looks a weight up once for each slice, and has 16 instead of 48 bytes a parameter, but that gained
only an eighth against 0.3.1. The profile came too late: 32% is the software `rint` behind `round_ties_even`, 21% the rest of the scalar sum, and 29% the kernel,
where interrupts between cores lead. Next, round with the processor's instruction, without sharing code with the nodes' sum, and reuse the buffers.

## When a round is charged

**Problem (XB14b).** A site that was killed and restarted late sent a step only if its passes had ended, and one patient can lengthen them.

| Option | Result |
|---|---|
| Repeat the round if there is time (0.3.1) | Hides only early restarts. It needed a stored hold, a second witness and a stored plan, and caused PB2, PB5 and PD6 |
| Charge before the passes, and discard the results after a late restart | Whether the step's passes had begun still shows when the evaluation ended. A first step's cost depends on its census. Every such kill wastes a charge |
| Always repeat the interrupted round | A stale or finished round would be computed and charged only to be refused |
| **Keep the charges and all noisy state in memory until the release time** | Chosen. A kill leaves the disk as it was before the round, so the restart cannot depend on the passes |

No stored spending decreases, and a result is still sent only after its charge is durable and witnessed. The costs:

- A kill loses the round's passes, and a script that needs most of the round is then deferred. That was PD6, and is now the rule.
- A script that is killed has seen noisy means and counts that are never charged. They have not left the site.
- An exception of the script can follow from those means, so it makes the charges durable. A signal does not.
