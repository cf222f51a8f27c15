# Statistics, the cap over a round, and outliers

Three wrong answers of 230fec8, each from a scripted run on real nodes:

- One deferred submission made 123 of 144 running variances negative, and every output NaN. Noise did the same. A variance
  delta of 2,034 had the whole submission refused.
- A deferred and an accepted submission gave one of two capped sites twice the other's weight.
- Among nine normal sites, a delta 1,000 times too large or a count of 4 billion took over an expert, in silence.

The options below were compared by reasoning, and only the chosen ones were built.

## Statistics

A running variance forgets its start within a round, so two sites with one base both send nearly `target - base`. Adding the
second delta a round later subtracts the base twice.

| Question | Rejected | Chosen |
|---|---|---|
| What does a site send? | Values. 0.1.0 sites send deltas, and `site submit` need not have the base | Deltas. The nodes add each submission's own base, which retention already keeps |
| Where does the base enter? | In the running sum. Every chunk would need its base on arrival, also under lossy encodings | At the close: one term for each base version. With one base the result equals the old rule's |
| How is a tensor marked? | A variant of `TensorRole`. It would lose the tensor's expert, 0.1.0 sites could not parse the layout, and sites cache their layout for good | By name, which needs no migration, plus an optional list in the layout |
| A negative mean variance | Zero: BatchNorm then multiplies the channel by `1 / sqrt(1e-5)` = 316. Clamping each site's value: a bias that does not shrink with more sites | The absolute value of the mean, which has the size of the noise |
| Lossy uploads | Lossless stripes: a convolutional model has a statistic in nearly every stripe. A new codec method: a site would need the cluster's level before it encodes | The existing frames. int8's levels are arbitrary f32 values, so a block with scale 1 is exact |
| bf16 downloads | Rounding. A base of 1.003 rounds to 1, so a site's value of 0.001 would be published as 0.004 | The nodes leave statistics unrounded, which 0.1.0 sites decode too |

The limit of 2^36 leaves 51 of a sum's 127 bits for the weights. Statistics have separate 128-bit sums, because one delta of
2,034 with 4,200 tokens would otherwise widen its whole stripe and halve its speed.

Left as it is: statistics count toward `Privacy`'s clip norm, since they disclose as much as other tensors. A large variance
delta therefore shrinks the whole update.

## The cap

A chunk is added on arrival, before the site's second submission exists. Scaling only the second one would make the result
depend on the commit order. A sum therefore remembers the total under which it added each chunk, and reconciliation subtracts
and adds the chunk again if the plan has another. That costs one more decode, only with a cap, for sites with two submissions.

## Outliers

- A manifest could declare its norm, but 0.1.0 sites declare none. The replicas measure during validation and answer with the
  durability check, so a commit has no further round trip. After a restart they decode the stored chunks again.
- The ledger decides, in the commit's entry. A decision by the proposer could differ between two retries.
- The RMS of a whole submission misses one bad expert: 1,000 times in one of 40 is 158 times overall. The largest RMS of a group
  catches that, but alone it misses 1,000 times in every expert when a small gate usually moves 10 times as much. Both are checked.
- The reference is a maximum, not a median, because honest sizes are very uneven. The price: an outlier among the first five
  submissions of a cluster becomes the reference.
- Refused submissions never raise the reference, however many sites agree, because one bad release can reach all sites at once.
  An intended jump above the factor needs the operator, whom the status and the alert tell.
- `tests/promises` sends counts of 2^32 - 1 beside 3, and deltas of 900 beside 1e-11, so it runs with both factors off.
