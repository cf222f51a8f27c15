# An independent trial of the PyTorch client

Someone who had not written the client read it against P7 and P8, and ran 24 training loops on a two-layer Mixtral with synthetic
notes: two sites, three rounds, floors on and off. They covered transformers' `Trainer`, Lightning, accelerate, gradient accumulation,
checkpointing and scaling, bfloat16, LoRA, compilation, closures, steps inside the backward pass, SAM and schedule-free AdamW.
Each had to be accepted with the exact token total. A schedule-free optimizer built before the loop was refused in its first outdated
round, as it should be. Two loops miscounted. Reading found the other faults.

| Fault | Remedy |
|---|---|
| A rare encoder without a counted record was sent with the other shared tensors. Momentum from the previous round's only image, or a frozen module's running mean of one image, left the site. | A branch that records have ever reached, and every branch's statistics, need their own records. |
| 64 records whose step changed nothing, as at a learning rate of zero, released one carried record. | A round with a zero delta adds no records. |
| Left padding gave one token a new position in each batch. | Positions count real tokens. |
| Carried shared tensors were deleted when they met the floors in a round in which no expert did. | They wait for a submission. |
| One diverged round, with finite values, was carried and made later submissions invalid. | Each round is checked against `max_abs_delta` before it is carried. |
| After Ctrl-C in `submit`, a second call reported experts as carried without writing them. | It writes them, and the receipt's counts come from the store. |
| A fused optimizer's skipped step counted (6,912 tokens for 6,144), and SAM counted both passes (12,288). | The counter reads `found_inf`, and drops a manual write that an optimizer's step follows. |
| `model.float()` inside a round sent bfloat16's rounding error as a delta. `model.bfloat16()` was taken for an outdated copy. | Both use the dtype of the load. |

## The carried sum

A clinic with a fixed cohort of 60 patients repeats nearly one update in every round, 96 times a day, until a 64th patient arrives.
The table has the held-out loss of `training_techniques.Mixture` after a multiple of one round's update on 60 synthetic records
(one expert and the router, full-batch AdamW at 0.003, no other site, mean of three seeds).

| Steps a round | 0 | 1 | 2 | 4 | 8 | 96 |
|---|---|---|---|---|---|---|
| 5 | 2.11 | 2.06 | 2.00 | 1.89 | 1.70 | 30.4 |
| 100 | 2.11 | 0.76 | 8.12 | 91.1 | 493 | 79,000 |

| Option | Outcome |
|---|---|
| Always send the mean | Not built. Short rounds gain from the sum (first row), and a rare expert would lose most of its progress. |
| Let old rounds decay | Not built. Their records would count for the floors without hiding the recent ones. |
| Skip rounds without new records | Not built. Routing drifts, so nearly every round has a new (record, position) pair. |
| Scale a sum above 8 times its largest round's norm to that norm | Chosen. Up to 8 rounds are always exact, and so are about 64 unrelated ones. |

That removes the unbounded case only. Two to eight rounds that each converge on the same records still overshot (second row).
Training on from the carried weights would avoid that, but the model would then not hold the round's version. The deltas alone
cannot tell the two rows apart, because they are parallel in both. The number of passes over the records can. The next table is
for a two-layer regression network on synthetic data: four rounds on 58, 60, 62 and 64 patients of one cohort, full-batch AdamW at
0.003, mean held-out loss of three seeds, 1.13 before training.

| Passes a round | 2 | 8 | 16 | 32 | 100 |
|---|---|---|---|---|---|
| Sum | 0.80 | 0.43 | 1.37 | 7.38 | 12.3 |
| Sum scaled to the largest round's norm | 1.04 | 0.79 | 0.53 | 0.22 | 0.02 |

The first guess for the limit was 32 passes. The sum is now also scaled once a round makes 16 passes over records that include most
of the carried ones. A much higher learning rate converges in fewer passes, and converged rounds on disjoint patients share a
direction too; both are still bounded only by the factor of 8.

## Reverts

No response told a site of a revert, so it sent progress that it had carried from the reverted versions. The round's state now
names the latest version that a revert or restore published, and the carry store empties itself once for each.

## Left as it is

- Withheld experts are written after the spool. A process that is killed during that write loses their training of that round,
  which no receipt has reported as carried. Writing them first would leave the same interval, and lose the submission in it too.
- A batch with as many rows as positions does not show which axis is the sequence.
