# The running sum

## Problem

Each replica adds every chunk to an exact sum, so the add runs three times per uploaded byte. The worst case needs 128
bits: a 48-bit gate weight times a 50-bit fixed-point delta, over many submissions. A node's sums are far larger than
its cache, so the cost is memory traffic: with `i128`, 32 bytes read and written for each 4-byte delta.

All timings come from one core of a shared 32-core AMD EPYC virtual machine at a load average of 20 to 175.

## Options

- **Always `i128`.** Simple and scalar. It remains as the overflow path.
- **Two 64-bit limbs, vectorized.** Not built: it moves the same 32 bytes, and traffic is the limit.
- **`i64` until a bound says otherwise** (chosen). Real sums are small: 400 sites with 100,000 tokens and deltas of 0.002
  reach 2^56. Each add raises a bound by its weight times its largest delta, and the sums widen to `i128` before the
  bound passes `i64::MAX`. Finding the largest delta runs at over 120 GB/s on a chunk that was just decoded, and
  doubles as the assertion that the deltas are valid. A subtraction raises the bound too, which is never wrong.

Seconds per GB for validate + add, on 400 sums of 62,500 parameters visited in turn. Each figure is a run's median
stripe; the variants alternated.

| Variant | Runs | Best run | Worst run |
|---|---|---|---|
| `i128` | 8 | 0.50 | 0.96 |
| `i128`, prefetching 4 KiB ahead | 4 | 0.33 | 0.53 |
| `i64` | 8 | 0.23 | 0.37 |
| `i64`, prefetching 4 KiB ahead (chosen) | 4 | 0.18 | 0.23 |

The narrow sum alone halves the time and the memory; the prefetch alone removes a third. The wrong guess was that the
hardware would prefetch so plain a loop well enough. At 0.18 s per GB the loop moves 22 GB/s of sums on one core.

A stripe that widens costs twice as much until the next reset, and holds both arrays while it converts. At production
size that takes, for example, 400 sites with a million tokens each and deltas of 0.025, so the gate is the likely case.
The memory budget still counts 16 bytes a parameter, because a single submission can force the widening.

## Computing the weights

One division per parameter, which must stay a division to match the rule. It runs at 3.1 to 4.8 GB/s on narrow sums.
On wide sums it runs at 0.60 to 0.67 GB/s, because `i128` to `f64` is a library call. That was left: 2.5 GB on four
cores takes 0.2 s in the first case and 1 s in the second, against a target of 5 s.

## Checks

- The fixed vectors come from `crates/merge/tests/data/generate_vectors.py`, on Python integers and fractions. All 348
  values were also compared once with the NumPy reference implementation from which the rule was specified.
- The test suite runs the kernels that the CPU selects. The AVX2 and baseline builds of the same source were checked
  once by running `merge_rule` under `qemu-x86_64 -cpu Haswell` and `-cpu Nehalem`, without its slowest test.

The `i128` path and the budget of 16 bytes have since been replaced by carries into a second limb; see one-pass-ingest.md.

## The speed of release 0.3.1

Decoding, validating and adding a quantized chunk of 500,000 parameters takes 0.26 ms on one core. Wide sums take up to 1.04 times as long with
10 million tokens a site, and 1.3 times with a billion. That is from three runs of `cargo bench -p moefed-codec ingest` on a loaded
AMD EPYC virtual machine with AVX-512.
