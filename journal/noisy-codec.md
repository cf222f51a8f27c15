# Bits of noisy deltas and of their versions

A model wrote this entry, the code and the experiments. Levels and weights in the timings are synthetic. The machine is a 32-core AMD EPYC of
family 26 at a load of 60 to 120, so CPU times vary by half. Cells are the best of three runs; `experiments/noisy-codec/results.txt` has all.

## The problem

Release 0.3.1 (565a8f95) uploads a private step in 3.44 bits a parameter, although it is mostly noise. Its downloads take 3.7 to 4.7 bits, because a
copy's step was at most a sixteenth of the mean weight. At the real size that is 70 s of uplink, and 470 to 600 GB of egress a round for 400 sites.

## Each change by itself

| Change | Before | After |
|---|---|---|
| Upload: an interval of two mean magnitudes | 3.44 bits | 1.68 |
| Upload: bit planes | 1.68 | 1.55 |
| Download: a step of three to six mean updates, without the cap | 4.46 | 1.40 |
| Download: bit planes | 1.40 | 1.12; 1.58 and 1.93 after skipping one and two versions |
| A node validates and adds a chunk of 524,288 parameters: fewer levels | 282 µs; AVX2 698 | 249; 760 |
| Bit planes | 249; 760 | 201; 312 |
| Batches of eight, with validation from bit counts | 201; 312 | 127; 155 |
| A site decodes a difference | 186 µs; AVX2 518 | 108; 120 |

A site rounds and encodes 409 million parameters in 0.7 CPU-seconds and decodes 2.56 billion in 0.5 (both calculated from one stripe).
Over seven rounds whose noise varies by a tenth, differences average 0.94 to 1.38 bits, for deviations from 1e-5 to 0.5 (`codec/tests/planes.rs`). The worst case is
a tensor whose step flips between two powers of two. That gives 120 to 177 GB a round for 400 sites (calculated). In five rounds of the real private
loop with 10 million parameters, a site took 1.38, 1.27, 0.88, 0.88 and 0.88 bits, and a site of 0.3.1 got the same values in 1.27 to 1.55.

## The code

Microseconds to encode / decode 524,288 levels of an upload. Its entropy is 1.512 bits, and that of the two downloads 1.270 and 0.820.

| Code | Upload, bits | Downloads | AVX-512 | AVX2 | Portable |
|---|---|---|---|---|---|
| Huffman of each level (method 6) | 1.683 | 1.510, 1.258 | 477 / 148 | 672 / 484 | 2,364 / 1,846 |
| Rice code in bit planes | 1.677 | 1.504, 1.252 | 90 / 79 | 98 / 93 | 781 / 369 |
| Bitmap, signs and unary magnitudes | 1.877 | 1.670, 1.336 | 65 / 70 | 81 / 79 | 608 / 309 |
| Prefix code of four levels | 1.529 | 1.296, 0.831 | 209 / 122 | 241 / 128 | 234 / 119 |
| rANS of four levels | 1.524 | 1.277, 0.822 | 672 / 217 | 686 / 223 | 744 / 215 |
| **Folded planes (method 8)** | 1.551 | 1.306, 0.863 | 118 / 40 | 129 / 53 | 765 / 199 |

The two grouped codes are scalar, have no escape for a large level, and count one byte for each symbol of their table. The prefix code is 1 to 4% smaller than
folded planes and the best without `pdep`, but its table of about 400 bytes would add a sixth to the chunk of a 50 KB expert. Planes also validate without being
expanded: the sum of squares and the largest magnitude follow from three bit counts. A tile therefore never spans two blocks.

AMD's processors before family 25 run `pdep` as microcode, so they use the portable tables. No such processor was tested. Deltas without noise keep the Huffman code and its bytes.

A first decoder took 84 µs instead of 51 in one comparison: its slow path returned 16 bytes by value, so every read went through the stack. Only a profile of a real node showed that.

## The sum

One pass over a stripe's sums takes about 200 µs of memory bandwidth, and 57% zeros skip no cache line. A node therefore keeps a valid chunk of planes, and adds eight in
one pass. The chunks count as the sum's memory, up to 1.4 bytes a parameter, and are added at once if the budget lacks that. The close adds the rest without writing the sums.
The first version decoded each chunk twice and added them in turn to a tile in the cache, and gained little: 289 µs against 357.

A whole node ingests **0.62 to 0.69 billion parameters a CPU-second**, against 0.43 to 0.51 for deltas without noise, in three alternating runs of commit d4de2eda at a load above 80:

    node_peak --sites 24 --experts 12 --experts-per-site 12 --uplink-mbps 400 --max-tokens 1e5 --core-counts 2,2,2,4 --private

That misses the target of 1.2, which allows 437 µs a chunk. The codec and the sum were 25% of that node's profile, before the decoder's fix. The rest is TLS, hashing, copies, the store, and
the first touch of the sums' pages. Without the codec's share the node would still stay below 0.95.

## Accuracy

[docs/quantization-quality.md](../experiments/quantization_quality/README.md#private-training) has the paired campaigns. The upload's error has a fifth of the noise's variance, so a
submission's RMS is 1.10 times its declared deviation. The outlier rule allows 30 times. No delta is rounded up to `max_abs_delta`. Epsilon does not change, because the rounding follows the noise.

The model of three layers loses 0.42 ± 0.13 points on text with coarse uploads, which exceeds the limit of 0.3. Six seeds each:

| Variant | Points |
|---|---|
| Control: today's fine levels | -0.15 ± 0.19 |
| Coarse uploads | -0.42 ± 0.13 |
| With the rounding error fed back through the velocity | -0.34 ± 0.15 |
| With `noise_step` divided by 1.1 | +0.27 ± 0.24 |
| That `noise_step` without rounding | +0.45 ± 0.17 |

So that model is limited by noise, and prefers a smaller step with or without rounding. Feedback gains nothing measurable, and was not built.

`noise_step` is the deviation of the merged noise, so the rate of a quantized step is now divided by 1.1. With all roundings and the stale experts:

| Points against the exact campaign | Rate without the rounding | With it |
|---|---|---|
| Text, three layers | **-0.63** ± 0.14 | -0.11 ± 0.17 |
| Images, three layers | -0.11 ± 0.25 | +0.28 ± 0.22 |
| Text | -0.21 ± 0.07 | -0.20 ± 0.06 |
| Images | +0.07 ± 0.10 | +0.24 ± 0.10 |
| Clinics' modality | -0.06 ± 0.21 | -1.08 ± 0.24 |
| Clinics' classes | -0.15 ± 0.23 | 0.00 ± 0.21 |

Only the second column is within every limit, so it was adopted, at the cost of a point for the clinics. Their task prefers a larger step, so a separate
`noise_step` for reserved experts is the next thing to try. The text model's six seeds are those that suggested the rule, and its mean is one standard error
above the limit. The features were computed again, and seed 101 reproduced the earlier exact campaigns of text, images and the modality.

The next figures have the earlier rate. Uncentered inputs lose 0.15 ± 0.13 (images, six seeds) and 0.07 ± 0.15 (text, three) with coarse uploads, and nothing with coarse downloads. Through a cluster, with
independent noise and three seeds (`quantized_results.jsonl`), both directions changed the fine-tuning of MiniLM from 84.0 to 83.8, and neither the length of stay's R² nor the table's AUC.

## Other decisions

| Question | Decision |
|---|---|
| What declares a noisy upload | The manifest's `delta_deviation`. The interval is at most three of those, so a signal far above its noise keeps today's levels |
| What declares a noisy version | The close records the experts that had a delta without noise. One flag for the round would let a single such site quadruple every download |
| Steps beyond the mean weight | A precision's digits could not express them. Its lowest digit 2, which no node ever chose, selects another offset. Sites treat a precision as opaque |
| Hysteresis of the step | Not built. It would make a copy depend on a site's history, and multiply the variants that a node encodes |
| A first download | It uses the same copy, so it takes 2 to 7 bits after a noisy round. Version 0 keeps 11.5: nothing declares noise yet, and sites evaluate it as their baseline. So does an expert whose last round has been released |
| A node's encodings | The first replica prepares one difference for sites of level 5, and one for earlier ones if any asked. Each takes 1 to 1.5 ms a stripe, and goes to the store if the model exceeds the cache. This was not run with 256 experts of 40 MB |
