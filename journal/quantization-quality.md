# Making quantization the PyTorch default

## The problem

Quantized transfers take a sixth of the bytes, but the only evidence on quality came from a simulated merge of small models. The
product's quantizer also differs from that study's: it rescales each step and clamps the copy's precision. A default needed paired runs
through real nodes. [The manual](../experiments/quantization_quality/README.md) has their method and tables.

## Designing runs that could fail

- **Imaging.** A trained classifier on DINOv2's features would reach most of the accuracy without the experts, and hide damage to them. It
  is therefore random and frozen, and accuracy starts at 10%. The common sites' skewed labels make their accuracy move by 2 to 4 points between
  versions. That was a mistake for the three large seeds, whose interval is ±1.2 points.
- **Language.** Training gains only 2.9% and 6.6% of perplexity, so the limit of 0.3% is lenient here. The intervals' upper ends are 2% of
  the gain at both sizes.
- **Size.** The estimates of cost were too low by a factor of two to three: a small run takes 35 to 65 CPU-seconds, and about a third of all
  CPU time went to the nodes, of which a cluster needs three. The rare-classes scenario was dropped for that, and the largest language model has
  a quarter of the example's experts.

Seed 0 chose the sizes. Two runs that were repeated on a later build gave the same scores. `upload_bits` in `results.jsonl` is from the earlier
build: 3.2 to 3.4, and 10 for the digits, whose router stays exact and whose experts take 5 KB. The repeated digits run took 7.1 instead of 9.3.

## The rule for `auto`

No alternative was measured for these choices.

- A direction is lossless up to a tenth of the round, where quantizing could return at most 9% of it to training.
- The upload counts only the experts that pass the floors, so a clinic that touches every expert and sends two stays lossless.
- The download counts unchanged experts too. A rule by the changed ones would alternate, and each return to f32 downloads every rounded expert again.
- Until the downlink is measured, it is 100 Mbps or the uplink's rate, whichever is higher.
- The first quantized upload is planned at 4 bits. At 3.84, the headers of 16 KB experts cost one of 40 its turn in a test.

## Half the rounds: missed

At an eighth of the example, `auto` reached the lossless run's tenth version in 3, 6 and 7. By calculation its upload budget carries about 15
quantized experts a round. It sent 5.5, against 2.0 losslessly, so the bottleneck has moved to the privacy floors: 14 steps of 1,024 tokens fill the
floor of 4,608 positions for at most 12 experts, and for fewer under uneven routing. Lossless also spends its two turns on the most used experts.

At the example's 6.5 s a step on a CPU, both runs sent under two experts a round, and `auto` ended behind, on one seed. Both losses rose above the
initial 2.267 on the way, to 2.289 and 2.309. The likely cause is the overshoot of carried sums in [link-budget.md](link-budget.md); it was not isolated.

## Clinics that are always deferred

With all sites late, the rare task had lost 20 points. With only the clinics late it loses 7 at 11 sites and 12 at 40
([table](../examples/rare_expert/README.md#results-of-automatic-reservations)), and it swings by up to 24 points between versions. A late clinic trains on a version
that lacks its previous delta. Where the clinics dominate an expert, the same correction is then applied twice.

| Option | Result |
|---|---|
| Quantize an upload that would be late | Built. It removes the loss where the link is the cause, but not where a fixed step count overruns the round |
| Wait for the version that includes the deferred submission | Built. The loss falls to 1.5 and 0.9 points, with half as many submissions |
| Merge deferred deltas at a lower weight | Not tried. It changes the merge rule, and cancels out if all of an expert's contributors are late |

The wait begins with the second deferral in a row, so one early close costs no round. The experiment scripts the same schedule with the NumPy API,
waiting from the first deferral. A background upload has no receipt when the next round loads, so it is not protected; it is off by default.
