# Outliers by comparison with the other sites

The rule of 0.2.0 refused a figure above 300 times the largest recent one, including the site's own. A site that grew 100-fold in
each round reached 100,000 times a normal step, 300 times the learning rate passed, and a restore emptied the reference.

The difficulty is that honest sites differ as much as faulty ones. With one pass a round, a hospital of 20,000 records takes 200 times
the steps of a clinic of 70. These options were compared on paper, and the ledger's tests now hold each counterexample.

| Reference | Counterexample |
|---|---|
| The median of the other sites | The largest hospital is refused for ever |
| Their maximum | Two diverging sites raise each other's limit. Refused figures could not count at all |
| The figure that a third of them reach | One hospital among clinics is still refused, if its delta grows with its steps |
| The same, times the square root of the ratio of tokens | If deltas do not grow with size, that hospital's 100-fold delta passes. A clinic's is only 5 times the reference |
| **The same, times the site's usual share of it, from 0.1 to 1** | The site's history can only lower its limit, so divergence stays bounded |

The share is measured at the close, because at a commit the peers' figures may be from before a change of learning rate. A share that
is too low refuses an honest site without end, so it halves at most, follows the site's tokens, and needs seven sites.

Private sites were first to be scaled by their noise before the rate, which would also catch a wrong rate. But honest private sites use
rates up to 50 times apart, and a refused step still spends budget. They are scaled by the declared noise of their deltas instead. A private
site with a wrong rate and a matching declaration therefore passes; the library computes that rate from the operator's settings.

## Measurements

`python -m experiments.outliers.run adam 0` trains a small model at ten sites of 70 to 20,000 synthetic records through a local cluster.
The smallest has a task and two experts of its own. `experiments/outliers/results.jsonl` has three seeds of each optimizer.

| | Adam | SGD |
|---|---|---|
| Sites with 300 times the learning rate that were refused | 12 of 12 | 12 of 12 |
| Their figure, in multiples of its reference | 121 to 274 | 532 to 2,556 |
| Honest refusals in the round in which every rate rose 1,000-fold | The first 3 of 10 | The first 3 of 10 |
| Honest refusals in the other 17 rounds | 0 | 0 |

With seed 0, the factors 10 and 100 gave the same verdicts. The default of 30 is their geometric mean.

## What remains

A third of the sites with the same fault are taken for an intended change. Sites that the change refused lose that round's training:
sending the same deltas again would need a second upload, and would arrive deferred.

## One site's figure became every site's

Simulation seed 7002124 of `--mistakes` merged a delta 40,000 times too large. An empty round had closed with two peers, one of them the refused
faulty site, and a third of two peers is one, so the round's stored reference was the faulty figure. A later revert that undid another raised
every site's figure to it. From feature level 5 on, a stored reference is a value that at least two sites reached. Storing only acknowledged figures
would also have fixed this seed, but not an outlier that was merged unjudged in a first round.
