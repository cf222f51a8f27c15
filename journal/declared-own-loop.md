# A declared own loop

A model wrote this entry. All data is synthetic, except the Human Phenotype Ontology's definitions, whose labels are that project's.

## The problem

Release 0.3.1 reconstructed three facts that nobody declared: which rows reached a shared module, from replays and autograd graphs;
which step the weights were at, from samples and fits; and whether a copy was outdated, from a function mode. `observe/` had doubled in
one release, to 7,590 lines, and caused 28 rows of known issues. Two of the last fixes had to be undone. Programs are unbounded, so each
fix left a remainder. Commit 565a8f95 has that design, and `experiments/stale-copies`.

## The decision

| Fact | Now | Code |
|---|---|---|
| The rows of an expert | The order of `add_records`, trusted | `layouts.py`, `row_matching.py` |
| The rows of a shared module | `shared=` and `add_records(rows=...)` | `shared.py`, `tensor_meter.py` |
| Rare words | Measured from gradients | `gradient_support.py` |
| Who wrote the weights | `torch.optim`, or a writer that the round created | `write_guard.py` |
| The counts after a rollback | Those of the step with the same hash | `usage_log.py` |
| A restarted round | Begins at its base | None |

`observe/` has 3,600 lines, and 939 left `model/`. The estimate was about 1,000 lines lower: it left out the code that decides whether a
gradient was applied, and the hooks that compile. 89 of transformers' 91 MoE architectures pass in `public` mode, as before.

Twenty AdamW steps of a two-layer Mixtral of width 128, with a shared backbone and floors, took 1.3 to 1.5 CPU seconds without moefed.
They took 2.43 to 2.56 s with 0.3.1 and 1.77 to 1.81 s now (three runs each, side by side on a loaded machine).

Protection that was lost: a wrong declaration leaks, and so does a `forward` that reorders rows. An outdated proximal anchor is not
found.

Three guesses were wrong, and another model's tests of correctly declared programs found them:

| Guess | Result | Now |
|---|---|---|
| Weights that equal a step have that step's counts, and later writes change nothing | An average of four folds, each begun at the base, had a quarter of its tokens. An outer optimizer's step from the base had none | A writer's unknown weights have the tokens of all steps. Giving them all records too published four patients' delta, so only a writer's outer step with a non-zero gradient has those |
| A full set of records needs no more | After a rollback it was no longer full, and first-order meta-learning never sent anything | `add_records` looks for a rollback, and after one only its target counts as full |
| The detection of penalties can go | FedProx gave an unused head a gradient, and the one clinic that trained it kept a 17th of its delta | It is back, in 30 lines of 125: a gradient in the span of the weights, their signs and their change is no data. Calls cannot decide it, because `x @ head.weight.T` has none either |

With master weights, a backward pass whose gradient the script discards still counts. Only the writer knows what it applied.

## Sparse rows

The first design counted the optimizer steps in which a row had a gradient, and divided by the most steps that one patient was in. It
was not built, because the planted-record tests already contradict it in two places:

- One test trains in a single step. Every row's bound is then 1, so no shared matrix would be sent. So it would be for any clinic
  with fewer than 8 steps an epoch.
- In another, one patient's augmentations are in nearly every step. A common word then has the same steps as that patient's word.

It also counts a row as trained in every step once the loss has an L2 or proximal term. Two changes remove these cases:

1. The unit is a row of the batch where a layer's call shows it: the indexes of an embedding, and the non-zero inputs and output
   gradients of a linear or convolutional layer. No order is assumed, and a penalty has no call. Other matrices keep the backward pass.
2. An index is common once its units outnumber those of the 7 largest patients together, instead of 7 times the largest.

Another model's tests then found three leaks: a bare vector, ragged visits whose number was a multiple of the rows, and a square batch
that was sequence-first. Vectors are now measured, only a grid of the enclosing inputs counts as equal rows, and a square input takes the
lower count of its two axes.

An axis on which every trained vector was non-zero everywhere tells no patient from another, so it is sent under its module's floor. The
same exemption for whole passes was rejected: one pass over 40 codes that all occur is dense, although one code may be one patient's.

## The position floor

A classifier that reads token 0 gives its last layer one position a patient, so an expert of width 384 needed 3,072 patients. The same
gradients from a two-dimensional input needed 64. A pass now adds no positions if no row has two tokens with a gradient **in the whole
layer**. A test for each expert would be wrong: with 256 experts, a language model gives most of them one token of a row.

MiniLM-L6 with two upcycled layers of four experts was trained for eight rounds at six sites of 40 to 1,000 patients, on ten organ
systems. Each figure is one run, on 1,000 test records, with a standard error of about one point. The first two are from an earlier trial.

| | Accuracy | Sites that contributed |
|---|---|---|
| 0.3.1 | 76.5% | 4 |
| 0.3.1 without the position floor | 86.9% | 5 |
| Now, with the floor in the other layer | 86.7% | 5 |

The cost is that of any record of one token. With 140 notes at width 1,024 and a loss on the last token, a reader who is told the
preceding words decoded 4% of the earlier words, and every last word (six seeds; chance is 0.4%):

    PYTHONPATH=python/tests python experiments/position_floor/single_token.py 1024 6 140

Two trained tokens a row still need the whole floor, because the planted note is decoded from fewer positions. That run merged 86.1% of
its tokens. `moefed run` now prints this share, since receipts alone had let half of the experts stay at version 0 unnoticed.

## What a withheld site is told

The advice predicted "never" from one pass, and routing then changed with the next version. It now states the round's counts and the
site's choices. Its one conclusion is arithmetic: 40 records alone cannot meet a floor of 64.

## The remaining rows

| Row | Outcome |
|---|---|
| UB12b: `gather` of equal rows credited nobody | Fixed. The saved indexes of `gather` and `index_select` are read too, and checked against the rows' hashes. Compiled and checkpointed code has no readable indexes, so equal rows there still credit nobody, as the receipt's counts show |
| S20b: any change of the base let a tiny last round shrink carried progress | Fixed. Other sites can have made at most as much of an update as the weights have moved, so that distance is subtracted. It is estimated from 4,096 elements |
| OD4b: a rebuilt dataset restarted its pass | Fixed. Two datasets are one if their lengths and 8 rows' identifiers agree, or without identifiers their values. Treating equal lengths alone as one would starve two alternating shards. Randomly augmented rows without identifiers cannot be recognized |
| S19b: training outside the working set is discarded | No fix. Its delta is a correction of an older version, and the site cannot know how much of it others have made without the download that it could not afford. Carrying it [doubled a correction](bugs/bug-S19b-outside-experts-lose-training.md). The receipt and `moefed run` report the share |
| G15: a changed buffer that no version has is accepted, if it is an integer or not persistent | [Fixed by a declaration](bugs/bug-G15-changed-unsaved-buffer-accepted.md), because a rotary cache, a step counter and a temperature schedule make the same writes as a harmful offset |
| An optimizer's hook could write an outdated copy | Fixed. PyTorch runs an optimizer's hooks between the global ones, so their writes passed as the step's. Each optimizer now gets an innermost pair. Distrusting one with hooks would have refused those that clip gradients. A closure had the same fault, so the weights are checked again after it, except for LBFGS, which runs it on trial values |
