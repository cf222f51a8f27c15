# The chunk codec

## Problem

A site's uplink is the largest cost of a round: 40 experts of 40 MB take 640 s raw at 20 Mbps. The targets are 21.5 bits
a parameter with all framing, and 4.8 server CPU-seconds per GB for three replicas. They conflict. Only a coder that
knows the base gets below 22 bits, each replica must decode each chunk, and scalar decoders of that kind run at about
1 GB/s, which is 3 s per GB before TLS, hashing and disk. The budget set for decode + validate + add was 0.5 s per GB.

All timings here come from one core of a shared 32-core AMD EPYC (Zen 5) virtual machine at a load average of 20 to 175.
The same binary varied by a factor of two between runs, so differences under 15% are not established. Sizes are exact.

## Which coder

Bits per parameter in 250 KB stripes, every result verified bit for bit. Rates are the worst and best of three
alternating passes over the synthetic input. Code and all results: `experiments/codec-comparison`.

| Coder | Synthetic | distilgpt2, 1e-4, 100 steps | Encode GB/s | Decode GB/s |
|---|---|---|---|---|
| zstd, level 3 | 27.29 | 26.58 | 0.88 to 0.92 | 1.03 to 1.42 |
| pco 1.1 | 22.89 | 22.03 | 0.07 | 0.50 to 0.75 |
| Byte planes, zstd's Huffman stage | 22.56 | 21.86 | 0.79 to 0.84 | 2.50 to 2.58 |
| Trailing zeros (**chosen without a base**) | 22.26 | 21.39 | 1.63 to 2.39 | 3.50 to 4.87 |
| Base ulp (**chosen**) | 21.00 | 20.10 | 0.97 to 1.77 | 5.04 to 5.37 |
| Download: XOR with the held stripe, byte planes | 22.89 | 21.85 | 0.50 to 0.60 | 1.04 to 1.11 |
| Download: integer difference (**chosen**) | 21.08 | 20.15 | 1.13 to 1.72 | 5.05 to 5.46 |

Across six real fine-tuning settings, base ulp takes 14.98 to 22.64 bits, and 1.4 to 2.3 fewer than byte planes. The
synthetic recipe is 4.5% harder than the middle one. At a learning rate of 1e-3 for 100 steps no lossless coder here
reaches 21.5 bits: the cost follows the ratio of the step to the weights.

The base-aware coder saves 31 s of a 451 s upload against byte planes, and 25 s against trailing zeros. It costs:

- **Decoding:** no time in the codec itself, but a replica must have the base stripe at hand. That is 4 more bytes a
  parameter from memory, or a disk read if it is not cached, and a replica must repair the base before it takes a chunk.
- **Retention:** a base version must outlive the chunks coded against it. With the default two retained rounds and a
  staleness of one, that is four versions: 120 GB on three replicas at production size, beside 2.4 TB of chunks.
- **Audit:** an auditor needs each submission's base. Only deferred submissions add a version to the one that the
  recomputation needs anyway. A script in another language cannot read chunks without reimplementing the format.
- **Risk:** a wrong base must not decode to wrong deltas. The header has a CRC of the decoded values, which takes about
  9% of decoding time in a profile.

Base ulp does not always win. With weights rounded to bf16, or deltas scaled after the subtraction, trailing zeros is
smaller. The encoder therefore samples both and takes the smaller, which also spares the replica the base.

## Design

A value becomes a Huffman-coded key and a variable number of raw bits. Both go on the same 64-bit stack, one for each of
64 lanes, and the lanes share one stream of words, as interleaved rANS does. So there is no separate bit-unpacking
pass, and the encoder needs no scatter. The four methods are small branch-free models over this one stream, in plain
Rust that the compiler vectorizes. Only the table lookup and the word compress and expand use intrinsics.

An escape key stores a value whole. That one mechanism covers deltas that are not differences from the base, rare keys,
and keys that the sampled histogram missed. rANS proper was not built: the result is within 0.2 bits of the recipe's
order-0 entropy estimate (20.82), about a third of which is the fixed cost of a stripe.

## What each change gained

Base ulp on AVX-512, in cache. Each figure is the fastest stripe of six alternating runs; the last column is the
slowest run's fastest stripe. The first row is commit `7c782ac`.

| Variant | Bits | Encode GB/s | Decode GB/s | Decode, worst run |
|---|---|---|---|---|
| First version | 21.021 | 1.85 | 3.43 | 2.73 |
| A: no `if` around the use of the base | 21.021 | 2.37 | 3.97 | 3.53 |
| A + B: shifts without range checks | 21.021 | 2.39 | 4.42 | 3.65 |
| A + B + gathers in the order of the refills (kept) | 21.021 | 2.53 | 4.77 | 3.77 |
| A + B + scalar loads instead of gathers | 21.021 | 2.31 | 4.32 | 3.27 |
| A + B + 32 lanes | 20.984 | 2.56 | 3.32 | 2.50 |
| A + B + 128 lanes | 21.066 | 2.33 | 4.26 | 2.63 |
| A + B + a histogram of all values, not a seventh | 20.995 | 1.40 | 4.66 | 3.30 |
| A + B + one mantissa bit in the key, not two (kept) | 20.985 | 2.47 | 4.39 | 3.35 |

A came from the profile: for a `match` on the exponent, the compiler had made the base's load a masked load that waited
for the gather, and 41% of the samples were on it. B also took the portable encoder from 0.29 to 0.50 GB/s.

Two more changes were measured out of cache, as a node runs. Seconds per GB, median stripe, eight alternating runs:

| Variant | Best run | Worst run |
|---|---|---|
| Gather | 0.27 | 0.69 |
| Lookup by register permutations when the code allows it (kept) | 0.25 | 0.62 |
| That, and prefetching the stream and the base (kept) | 0.19 | 0.33 |

## Wrong guesses

- More mantissa bits in the key were expected to save bits. Three gave 21.089, two 21.020 and one 20.991: the table and
  the escapes of rare keys cost more than the better fit saves.
- Removing the gather was expected to double decoding. It gave 10 to 15%. The loop is one long dependency chain, from
  the lookup through the bit count to the refill, and out of cache the backward stream misses on that chain. The
  prefetch mattered more.
- Twice the lanes were expected to hide that chain. They did not help; 128 lanes' states alone take half the registers.
- Under QEMU 7.2 with `-cpu Haswell`, four round-trip tests failed. A six-line C program showed that this emulator
  ignores `ymm4` as a gather's index. The AVX2 path passes on the real CPU and under Valgrind.

## Result and limit

Decode + validate + add, out of cache: 0.42 to 0.45 s per GB with AVX-512, so 1.3 s for three replicas. AVX2 takes 0.66
to 0.77 and misses the 0.5 budget. The portable path takes 1.9 on the x86-64 baseline, which has no variable vector
shifts; ARM was not measured.

The AVX-512 decoder has about 260 vector instructions for 64 values. At four a cycle and 2.6 GHz, that bounds it at
10 GB/s, or 8 GB/s with the CRC, and it reaches 5 to 5.6. Closing that gap would save 0.2 of the 4.8 s. Encoding is
at least 50 times faster than a 20 Mbps link, even on the portable path, and was left there.
