# Copies of the weights

## The problem

Release 0.1.0 loaded an expert when its first token arrived. Anything that had copied the weights by then kept outdated values
and wrote them back, and the cluster merged the result with the receipt `accepted`. DeepSpeed ZeRO-1 published a site's random
initial weights, and one merged LoRA adapter erased five rounds of every site's training.

Loading only between rounds fixes every copy that is made inside the round. `python/tests/test_differential.py` runs two sites
for three rounds with 14 techniques, and each published version equals that of a federation in plain PyTorch bit for bit.

A copy made before the loop is still outdated after each load. moefed cannot find and refresh an arbitrary object's copy, so it
has to refuse the delta, and must not refuse correct training.

## Options

| Option | Outcome |
|---|---|
| Tensor version counters | Not built. Writes through `.data`, which DeepSpeed uses, do not change them, and a copy made inside the round does. |
| Search the heap for tensors that equal the old weights | Not built. The previous round's optimizer is usually still alive, and a checkpoint on disk is not on the heap. |
| Refuse a delta whose cosine with the reversed load exceeds 0.7 | Refuses correct training, and misses partial copies (table below). A site's own data pulls it back towards where it ended the last round. |
| Test each write, apart from the site's own direction | Chosen. |

The detector samples at least 128 elements of each merged parameter before and after every optimizer step. The step of a
`torch.optim` optimizer on the model's own parameters is training by construction. Every other change is a *write*. It keeps the
first three writes, the last, the largest, and the one that goes farthest back. At submission it compares them with the initial
weights and up to 15 earlier loads, whose samples are in the state directory, so that a restart does not hide an old checkpoint.

1. A parameter whose sample equals an earlier one was restored. This finds one expert among many.
2. The write is regressed on the direction to an earlier sample, after removing the site's previous delta, its change so far in
   this round, and the weights themselves (weight decay). What remains of that direction is the other sites' contribution. A
   coefficient of 0.1 with a correlation of 0.7 is refused.
3. A FedProx anchor acts through the gradient and writes nothing. If the site's initial weights are unrelated to the version,
   a correct delta is independent of them, so their signs are compared, with a threshold of six standard deviations and 55%.
4. No data moves an expert that the site has never trained. If 90% of such experts' sampled deltas, apart from weight decay, point
   to an earlier sample, a copy moved them, however little. This also refuses a deliberate penalty towards version 0.

## Results

    PYTHONPATH=python/tests python experiments/stale-copies/calibrate.py     # at commit 565a8f95; see declared-own-loop.md

Each cell counts the refusals in 48 synthetic federations of two sites and six rounds: 1, 3, 6 or 30 steps a round, opposite to
similar targets, with and without label noise, fresh or repeated batches. The table has tests 1 to 3, whose
thresholds were set on these same federations.

| Technique | Copied in the round (correct) | Copied before the loop, from version 0 | The same, from random weights | Whole-delta test: in the round | Whole-delta test: from version 0 |
|---|---|---|---|---|---|
| SGD without an `Optimizer` (no copy) | 0 | 0 | 0 | 1 | 1 |
| FedProx | 0 | 0 | 48 | 11 | 12 |
| Master weights | 0 | 48 | 48 | 0 | 44 |
| Lookahead | 0 | 48 | 48 | 1 | 7 |
| Uniform weight average | 0 | 48 | 48 | 8 | 16 |
| Moving average, decay 0.9 | 0 | 36 | 36 | 8 | 31 |
| Restored checkpoint | 0 | 48 | 48 | 11 | 42 |
| One expert rolled back after step 4 | 0 | 24 (in the other 24 the expert never changes) | 48 | 11 | 0 |
| LoRA merged into a copy | 0 | 48 | 48 | 0 | 30 |

What passes tests 1 to 3, and so passes at a site that trains every expert:

- A moving average over 30 steps keeps 4% of its old value, and undoes 6 to 9% of the other sites' contribution.
- A proximal term towards version 0. It is a loss that the site chose, and it equals plain PyTorch.
- In 2 of the 48 Lookahead federations, one outdated round was sent before the next was refused.

Test 4 came later, and its threshold was not tuned. With one idle expert it refuses all three kinds in their first outdated round,
in 48 of 48 federations each, and no correct run.

`calibrate.py 1` runs 24 new federations for each technique, with other weights, data and step counts (2, 5 and 40). None of the 216
correct runs was refused. With an idle expert, every outdated copy that changed the model was. Without one, the 24 anchors of version 0
and 8 of 24 moving averages passed.

The first version kept only the largest later write. It missed 6 Lookahead federations altogether and 10 more for a round or
longer, because Lookahead's correct writes are as large as its outdated one.

With several ranks, only the first rank's replica or shard is sampled.

## Two later faults, fixed without another threshold

**A sole site's LoRA training was refused in its third round.** moefed itself wrote each adapter's product into its weight, and test 2
judged that write. With updates d1, d2 and d3 on a smooth curve, d3 is about 2 d2 - d1. Without its part along d2, it is the same vector
as the direction to version 0, although it leads away from there. moefed now adds the product to a copy and writes nothing, which cured the
documented recipe. A user's own `merge_and_unload` in each round was still refused. Test 2 therefore accepts a write that does not
point towards the earlier sample before the projection, unless that sample is the previous load's.

**An old checkpoint was accepted once the state directory was lost.** There is then no sample to compare with.

| Option | Outcome |
|---|---|
| Download earlier versions to sample them | Not built. The cluster has usually released them. |
| Refuse every write before the round's first gradient | Not built. It would end pruning, or resuming the same round, at sites whose samples can judge the write. |
| Refuse it if the samples do not begin with the study's first version | Chosen. A restart within the same round, after a round that passed, is exempt. |

A site that joined late must therefore make a deliberate write after its first step. A checkpoint from before the loss that is
restored later in a round can still pass.

With both changes, `calibrate.py 1` gives the counts above: no refusal among the 216 correct runs, and the same misses.

## Evidence before statistics

The tables above predate the fixes of T4, T10 and S10, whose journal files describe how anchors and training steps are now recognized.
