# Why rare experts fail among 400 sites

## Problem

An earlier study of this merge rule reached 85% on a rare modality in only 9 of 16 runs with 3 clinics among 400 sites,
and the outcome was bimodal. I rebuilt the experiment from its description (`examples/rare_expert`), and tuned in one
process with a float64 merge (`experiments/rare_expert_tuning`) on seeds 0 to 3, with two routers each.

## A false start

With pixels scaled to [0, 1], the default rule reached 27% at 40 sites, not the study's 93%. Uncentred inputs share a large
mean, so a random router sends every modality to the same few experts. Standardising the pixels with one global mean and
deviation gave 85% (7 of 8 runs above 85%), and I kept that. The false start left one useful warning: there, reserving
experts gave 94% on the rare task but lowered the common tasks from 93% to 80%.

## Cause

I logged the clinics' share of the merge weight of the experts that they use.

| Default rule, 400 sites | Eight runs |
|---|---|
| Rare accuracy | 9, 14, 94, 91, 8, 96, 94, 80 |
| Clinics' share in round 1 | 6, 2, 1, 27, 6, 2, 1, 27 |
| Clinics' share in round 50 | 0, 0, 18, 33, 0, 33, 33, 7 |

Every run with a final share of 18% or more succeeded, and every other failed. One large site that has the expert among
its five most used outweighs all three clinics, and takes the router row with it. With 397 large sites, the clinics succeed
only if the router happens to leave them an expert that no large site trains. I had guessed that the share in round 1
decides it. It does not: a run that began at 1% succeeded, and one that began at 27% ended at 80%.

## Remedies, each by itself

| Rule, 400 sites, tuning seeds | Runs at 85% | Rare, mean | Common, mean |
|---|---|---|---|
| Default | 4 of 8 | 60.9 | 96.8 |
| Four times the local steps at the clinics | 5 of 8 | 63.1 | 96.8 |
| `site_token_cap` at a clinic's total | 5 of 8 | 69.7 | 96.7 |
| Large sites do not upload two experts; clinics route freely | 3 of 8 | 52.5 | 96.7 |
| Clinics route to two fixed experts; large sites may train them | 4 of 8 | 71.8 | 96.9 |
| Both of the last two: reserved experts | 8 of 8 | 94.8 | 96.8 |

More steps cannot help while the weight is near zero. The cap equalises sites, but 3 equal sites are still outvoted by the
dozens that share an expert. Each half of a reservation is useless alone: one leaves experts that the clinics never find,
and the other sends them to experts that they do not control.

## Check on new seeds

The last section has the results through a real cluster on seeds 100 to 107, which I had not run before. The default
did better there than on the tuning seeds, which shows how much depends on the initial router.

Four rare-class runs with reserved experts first stopped with an error: a large site routed every token to the reserved
experts and had nothing to submit. The example now lets such a site skip the round, and those four were run again. Runs on
one very slow machine were moved to others. Where a run was completed twice, both gave identical accuracies.

## A reservation as an operator's command

Every site had to code its half of the rule, and nothing enforced it.

- **Storage.** Reservations are a setting, which already has a compare-and-set, a log, a backup and a feature gate. A new
  kind of action would have broken the action list of old clients. Sites get only two sets of indexes, because the names would
  show which hospitals treat a rare condition.
- **Timing.** A round keeps the reservations that it opened with. Enforcing at once would refuse every site in mid-training.
  A submission is refused only if every round since its base forbids it, so a late site that obeyed its round still counts.
- **Routing.** transformers' routers choose their experts before they return, so a hook on the output is too late. A
  `TorchFunctionMode`, active only inside the router's call, replaces the result of the matrix product instead. The same code
  works for `nn.Linear`, under `fullgraph=True`, with checkpointing and with FSDP2. The router's loss is added in the backward
  pass, where the scale of the user's loss is unknown; hence `set_router_loss_weight`.

A site's round with the PyTorch loop took 0.7 to 1.7 s on four busy cores with an unoptimized build. 32 runs of 400 sites and 50
rounds would take over a day, so I ran 12 sites for 8 rounds, and **the target of 16 of 16 at 400 sites is not measured with that
loop**. Rare classes reached 85% in only 13 of 16 runs. The three misses (78.6, 82.9 and 54.3%) reached 96.6, 94.0 and 96.6% with
16 rounds. The same rule in NumPy, in one process, at 400 sites and 50 rounds, gave 95.0 to 96.8% on rare classes in 8 of 8 runs
(seeds 200 to 203).

## The advice in the status

It is computed from the last five round records, outside the ledger, so its thresholds can change without a feature level. A site
is small at a fifth of the token-weighted mean total, and depends on an expert that gets 1.5 times its usual fraction of the tokens;
both factors are judgement. I first set the share's threshold to 10%. Four failing runs of rare classes at 40 sites then ended at
7, 8, 12 and 14%, and the successful runs above at 18% or more, so it is 15%. At 12 sites the 10% threshold named a clinic in only 1
of 7 failing runs; I did not repeat those with 15%. Counts cannot show whether a small site's data is rare, and a clinic that
trains as many tokens as a hospital does not look small.

For unused experts, `gate_weighting = "total"` would move their rows, but it starves rare experts, and the floors zero the rows of
unsent experts anyway. A temporary reservation needs no new mechanism, and the last section has its results. I tried only five rounds.

The advice on small sites was later removed. In a study of 12 sites on pretrained encoders it never named the clinics, and it proposed
their reserved experts for another site, which cost 13 points. I did not tune it again: a clinic under its floors sends no counts at
all, and counts cannot tell a rare task from a small sample of a common one. `moefed metrics --by-site` shows the outcome instead.

## Results of reservations by hand, without masks

These were measured before [automatic reservations](automatic-reservations.md), with one router for all sites.

Three clinics of 150 samples hold a task that no other site has. The other sites hold 600 to 5,000 samples each. The data
is synthetic, made from scikit-learn's handwritten digits, and the model has 32 small experts behind a top-2 router.

With the PyTorch loop and the [privacy floors](../docs/floors.md), after 12 rounds on seeds 400 to 407 with two routers:

| Rare task | Sites | Method | Rare, mean (min) | Runs at 85% | Common, mean |
|---|---|---|---|---|---|
| classes | 40 | Reserved experts | 95.7% (90.5%) | 16 of 16 | 96.0% |
| modality | 40 | Reserved experts | 93.3% (91.3%) | 16 of 16 | 96.6% |

`experiments/reservations/unmasked_results.jsonl` has those runs.

That loop has not been run at 400 sites. The methods were compared through the NumPy API, with `experiments/rare_expert_numpy`:

![Accuracy on the rare task by round](../experiments/rare_expert_numpy/rare-experts.png)

| Rare task | Sites | Method | Rare, mean (min) | Runs at 85% | Common, mean |
|---|---|---|---|---|---|
| modality | 40 | Dense FedAvg | 17.0% (6.5%) | 0 of 16 | 92.6% |
| modality | 40 | Usage-weighted merge | 93.6% (91.3%) | 16 of 16 | 96.3% |
| modality | 40 | site_token_cap | 93.5% (92.0%) | 16 of 16 | 96.2% |
| modality | 40 | Reserved experts | 94.6% (93.9%) | 16 of 16 | 96.3% |
| modality | 40 | Privacy floors | 90.0% (39.9%) | 15 of 16 | 96.2% |
| modality | 40 | Privacy floors, reserved experts | 94.6% (93.7%) | 16 of 16 | 96.2% |
| modality | 400 | Usage-weighted merge | 81.0% (9.6%) | 13 of 16 | 96.5% |
| modality | 400 | site_token_cap | 91.6% (58.8%) | 15 of 16 | 96.5% |
| modality | 400 | Reserved experts | 94.7% (93.8%) | 16 of 16 | 96.6% |
| classes | 40 | Dense FedAvg | 0.0% (0.0%) | 0 of 16 | 92.8% |
| classes | 40 | Usage-weighted merge | 12.9% (0.0%) | 0 of 16 | 96.4% |
| classes | 40 | site_token_cap | 82.5% (70.1%) | 9 of 16 | 96.4% |
| classes | 40 | Reserved experts | 95.5% (92.3%) | 16 of 16 | 96.0% |

Each run trains 50 rounds through a three-node cluster, and is scored by the mean of its last five versions. The 16 runs
are seeds 100 to 107 with two routers; the methods were chosen on seeds 0 to 3. The evaluation routes over all experts,
without knowing which site an input came from. The experiment is small, and its clinics have clean labels, so the ranking
of the methods is better supported than the size of any gap.

Only the two rows that name them apply the [privacy floors](../docs/floors.md). Without reserved experts, two of eight such runs on seeds 0 to 3 failed.

A temporary reservation revived unused experts:

| Method of `experiments/reservations/run.py` | Tokens of two initially unused experts in round 14 | Rare | Common |
|---|---|---|---|
| `unused`: a balance loss | 0 for all 8 | 94.8% | 93.6% |
| `revived`: the same, and this remedy | 3,638 to 5,397 for 6 of 8; 0 for the other two | 94.7% | 94.9% |

Each row is four runs of the rare modality, with the clinics' experts reserved. With the router that does not renormalize its
top two weights, only one expert of each pair stayed in use.
