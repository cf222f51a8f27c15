# Automatic reservations

A model wrote this. The digits tasks are synthetic, made from the UCI handwritten digits (Alpaydin and Kaynak). Images are Fashion-MNIST
(Xiao, Rasul and Vollgraf), and text is WordNet's definitions, both as features of pretrained encoders.

## Problem

Three clinics with a task of their own reached 0 to 13% unless an operator knew of them and reserved experts. Even then one router served
all sites: it missed the reserved experts for rare classes, or sent it the hospitals' inputs. An earlier simulation proposed to keep two
experts spare, to let small sites wait ten rounds, and to count the patients whose label has a probability below chance. That needs labels and
a class count, costs every study two experts, and gives all clinics one pair.

Unless stated, figures are from `experiments/automatic_reservations/simulate.py`: 40 sites, of which 12 are ordinary clinics of 150, the
default budget, and one or two seeds. They chose the design, and are not precise.

## The statistic

moefed sees neither labels nor, in the own loop, the loss. It does see the model's output z and the loss's gradient e in it.

| Statistic | Steps at which the three clinics were found: modality | Classes | Images | Text |
|---|---|---|---|---|
| Half the L1 norm of e, which is 1 - p(label) | 20, 20, 20 | 27, 36, 40 | 7, 17, 25 | 20, 22, never |
| **The share of predictions with e · z > 0** | 3, 3, 7 | 3, 3, 4 | 3, 3, 3 | 5, 7, 14 |

I expected the norm to work, since it is bounded and independent of a text's length. But a private model becomes accurate long before it
becomes confident: at step 10 the hospitals' mean 1 - p was still 0.6. The sign tests whether the label's logit is below the expected logit,
which the hospitals pass after two steps. It also ignores class weights, gradient scalers and accumulation, and it is defined for each token.
Coding it as ±1 halves its noise. A small site spends a quarter of steps 2 to 7 on it, about one unit of 42, and nobody waits.

The own loop sees only the batches that it trains on. I first averaged 128 rows, and two of three clinics with rare images were missed: in
batches of nine, their error share fell from 0.53 to 0.25 within five steps. Each batch now weighs three quarters of the previous one.

## False reservations

A false reservation trains an ordinary clinic apart, so it costs more than a miss. My first limit was 0.15 above the large sites' median.

| Found by | Case | Change |
|---|---|---|
| Simulation, 1 of 18 runs | Late reports are imprecise, and one of many fluctuated | The excess must be five deviations of the noise |
| A cluster of 20 sites, images | An ordinary clinic's classes were slow to learn: 0.49 and 0.43 against medians of 0.29 and 0.22. Rare clinics had 0.60 to 0.70 | The limit is 0.1 plus half the median |
| The same, digits | A clinic shared a modality with one large site, and both stayed at 0.35 against 0.07 | It must also exceed the large site with similar routing |

The simulation had shown one more false reservation, and no gain from the last change in five runs, so I had dropped that change. Then the
first runs through a cluster had a false reservation in four of four. With half the sites, each class and modality has fewer large ones. Those
runs used seed 101, so the final ones use other seeds.

## Groups

Two clinics are one group if their routing has a cosine of 0.5. The private loop has already paid for that vector. Within a task the cosine
was 0.87 to 0.99, and six of six runs with two tasks formed the right groups. Text, whose routing is diffuse, split into three groups.
Subtracting the large sites' routing makes any two clinics look alike if they both lack the hospitals' main expert; a unit test found that.
The shipped rule projects it out.

No expert is kept spare. The least used pair had 1 to 4.3% of the hospitals' tokens, and the limit is 5%.

## The clinics' router

With the true groups from step 1, rare accuracy on two seeds:

| The clinics' model | Modality | Classes | Images |
|---|---|---|---|
| Free router, with the loss that teaches it | 61, 68 | 94, 85 | 40, 49 |
| The same, with three times that loss | 54, 62 | 93, 88 | 51, 59 |
| The same, undamped rows | 64, 70 | 94, 92 | 40 |
| Confined to its experts, with that loss | 61, 68 | 94, 90 | 78, 81 |
| **Confined, without that loss** | 67, 73 | | 85, 85 |
| The same, `noise_step` 0.014 | 76, 71 | | 74, 76 |
| The same, without the routing census | 70, 78 | | 87 |

I had planned to keep the free router, as the earlier simulation did. It must outgrow rows that 37 hospitals train at a higher rate, and it
loses. Confinement cannot lose, and it makes training and inference the same function. Its price is that the clinics' model knows only their
patients. The census of a clinic's routing, a quarter of its budget, is wasted once it is reserved, but ordinary clinics need it.

## Exports without a bias

A linear router gives -x the opposite logits, so no row can always lose, and the user's class fixes the expert count.

| Option | Verdict |
|---|---|
| Remove the experts and rewrite `config.json` | Exact; used wherever there is such a file |
| Refuse, or reserve nothing | Would drown the clinics for a very common router |
| A masked row copies another row | Top-2 then picks a row and its copy |
| A masked row is the mean of the others | It is never first, and second only if one logit lifts the mean above all others. Used if 12 remain |
| For a group: copies with negated rows, and tiny other rows | The top two are always the group's experts, with logits \|l\|. Used |

The last two change the softmax, so the sites compute the same logits, and an evaluation equals the export. For that reason a round has two
masks: an evaluation uses that of the round that trained the version.

## The status

Earlier advice from token counts alone misled, and was removed. Now a site with an ordinary error share is never named. For the others, the
status warns only if most of an expert's weight comes from sites that use it ten times less than the small site does. That alone
named an ordinary private clinic in one run, so those sites must also use it for under a quarter of an even share.

## Through a cluster

[docs/rare-experts.md](../examples/rare_expert/README.md#results-of-automatic-reservations) has the table, and `experiments/automatic_reservations/results.jsonl` the runs. They have
13 sites, not 40, for lack of CPU time, and the private passes are batched. Seed 102's own loop showed the missed clinics above, and was repeated.

- **The private modality misses its targets** of 75% and, with the whole budget, 80%. A clinic spends 15 of 42 units in its first step, and is
  reserved in the fifth. In simulation a `noise_step` that falls from 0.02 gave the modality +4 points and the classes -3, so it is not shipped.
- **One own-loop run of the images was not reserved.** The model learned half of the rare task by itself.
- **The own loop's groups are unreliable.** It measures the routing while the clinic trains its router, which is the likely cause.
