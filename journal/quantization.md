# Quantized uploads and downloads

A lossless round was within 4% of its link floor, so only fewer bytes could shorten it. A study on small models found no loss of
quality with uploads rounded to half their mean magnitude, and with a rounded copy whose changes take 2 bits. This entry records
how that became a format. Times are CPU times on a 32-core EPYC virtual machine at a load average of 60 to 140.

## Rounding to nearest is biased for bf16 weights

The deltas of a bf16 site lie on the grids of its weights, and a second grid rounds whole classes of them in one direction. The bias
below is the error's component along the deltas, over 9 to 14 update sizes of 2^20 synthetic values each, in NumPy.

| Deltas | Nearest | Stochastic | Nearest, with the step refitted |
|---|---|---|---|
| f32, normal | -0.02% | 0.00% | +0.01% |
| bf16 weights, normal update | -1.4 to +2.1% | within 0.03% | within 0.09% |
| bf16 weights, updates of equal size, as in Adam's first step | **-12.9 to +9.2%** | within 0.03% | within 0.22% |
| bf16 gains near 0.75 | -6.3 to +6.4% | within 0.03% | within 0.19% |
| Largest relative L2 error | 15.9% | 19.5% | 12.3% |

Stochastic rounding doubles the error's variance for every site, which is worth half a bit. A subtractive dither would put noise
on the zeros that the privacy floors write. So levels are rounded to nearest, and the step that is sent is `sum(x^2) / sum(x * level)`.
The decoder does not change. The remaining bias is the rounding of the step to bf16.

## What identifies a rounded copy

The step should follow the last update, but stripes are addressed by hash, and an idle expert's last update is released after three
rounds. A site whose cache file is damaged must still get the values that it trained from.

| Option | Verdict |
|---|---|
| A step from the weights alone | Stateless, but each doubling of the learning rate adds a bit |
| Steps stored at the publication | New replicated state, for data that can be recomputed |
| One exponent for a stripe | An unchanged tensor would refine its neighbours, or be coarsened by them |
| **A u64 of one digit for each tensor, which the response names and the site repeats** | Chosen: no state on the nodes, and the copy is a function of the hash and that number |

The base of a difference is any values that the site holds, so a change between `f32` and `quantized` needs no whole download.
The deterministic simulation found one waste in it: a stripe with nothing to round was downloaded again at a change to `f32`. A copy
whose hash is the published one is now cached as exact.

## Router rows

The gate of the standard workload is a quarter of an expert, but its exact router costs as much as 1.2 quantized experts. Six sites
with about six experts each sent 4.17 bits a parameter. Rows of experts outside a submission have no weight under the default
policy, so those are now quantized. Forty sites then send 3.61 bits; about 3.75 was calculated without it. Zeroing the rows would
save a little more, but would drop them silently if the operator changed `gate_weighting` before the close.

## Summing levels gains little

A replica's decode, validation and addition, in GB/s of f32 with the sums out of cache. Each cell has the medians of its runs.

| Stripe | Lossless | Quantized, through f32 | Quantized, as levels | Reading and writing the sums alone |
|---|---|---|---|---|
| 50 KB | 1.5 | 2.4, 2.0 | 2.1, 2.1 | 5.9 |
| 250 KB | 1.9 | 2.2, 1.7 | 1.9, 1.8 | 2.9 |
| 2 MB | 1.8 | 2.0, 2.0 | 2.3, 2.3 | 4.7 |

The guess was a quarter. It is 15% for full-size stripes and nothing below, because the passes that it removes run in the cache.
What remains is the bit stream (4 to 5 GB/s) followed by the memory traffic of the sums. Overlapping the two could at most double the rate.

## The bit stream is reused

Levels are one more model of the lossless codec's 64-lane Huffman stream, so they needed no new vector code. Its states waste
about 384 bytes a chunk: 0.05 bits a parameter at 250 KB, but 0.25 at 50 KB, where a chunk takes 3.72 bits. Fewer than 768 levels
are stored as bytes instead.

Encoding a 250 KB stripe consists of quantization (9.4 GB/s), the histogram (22) and the stream (4.6). At 50 KB the histogram counts
every value and falls to 2.3 GB/s. None of this limits a site: a profile of NumPy syncs and submissions of 1 MB experts had 20% of
its samples in thread switches and wake-ups, 7% in BLAKE3, 12% in copies and zeroing, and 3% in the largest codec kernel.

## The round

`meridale` with 40 sites at 20/100 Mbps, seeds 71 to 73, five rounds each, all verified: 3.61 bits up on the socket, 2.79 to 3.09
down after the first sync (with the exact router and newly used experts), and a link floor of 1.98 to 2.10 s from round 2. The wall
times, 5.9 to 9.3 s, were those of the overloaded machine.
