# How much of a carried sum to send

## The problem

Each round starts from the published weights, so seven rounds on ten new patients each repeat one correction seven times. Release
0.2.0 sent their sum unless it had over 8 times one round's norm, or a round made 16 passes over earlier records
([client-trial.md](client-trial.md)). In that case neither held, and a held-out loss of 1.40 became 29.7. The sum also had the tokens
of all its rounds, so it outweighed sites that had sent theirs one at a time.

## Options

| Rule | Rare task, seeds 0 to 3 | Mean | Common tasks |
|---|---|---|---|
| The sum, up to 8 times the largest round's norm, with all tokens | 88.2, 91.5, 74.1, 83.0 | 84.2 | 95.1 |
| The sum at the largest round's norm, with all tokens | 92.0, 92.3, 75.1, 87.4 | 86.7 | 95.1 |
| **The multiple of the sum that is closest to the last round's update, with that round's tokens** | 92.0, 91.8, 76.1, 86.8 | 86.7 | 95.2 |
| Carry nothing | 92.4, 92.8, 73.2, 90.5 | 87.2 | 95.1 |

    python -m experiments.carried_progress.run closest 0

These are accuracies in percent of the last five of 16 versions, at 12 sites, through a cluster, on synthetic data. The results are
beside the script.

The two bounded rules tie here. The third was chosen because it needs no constant, and because the largest round can be an early one,
whose correction other sites have made since. The last round is the only one that was measured at the current weights, and its
projection is never farther from the site's trained weights than sending nothing is. For equal or for orthogonal rounds of one size, it
is their mean. One factor scales the whole sum, so the old records still hide the recent ones.

The seven rounds above now end at a loss of 0.46. In a second case a hospital had brought the loss to 1.4e-7 when a clinic reached its
64th patient: the factor was 1e-4, and the loss went on to 2.5e-8.

The wrong guess was that carrying would beat discarding in the table. It does not: the paired differences are -0.4, -1.0, +2.9 and
-3.7 points. These clinics meet the floors of their main experts in every round. Carrying stays for the site that never does, which would
otherwise send nothing: the loss above would stay at 1.40. The cost is that short rounds, whose sum would have been right, now advance
an expert by one round for each release.

Weights that no version has changed since the earlier rounds are an exception: see [S20](bugs/bug-S20-carried-progress-vanishes.md).

## Data that can never meet the floors

Such a site rewrote all its carried experts in every round. A round is now carried only if its new records or positions are a 16th of
its own, or of those still missing. Two simpler rules were considered and not built. With "any new key", drifting routes add one in
nearly every round. With "most keys are new", a site that samples 10 of its 70 patients in each round stalls below 64.

A site that sends nothing after a whole pass, or after a round that brought no expert closer, is told its choices.

## The floors in one place

Python used to zero the shared tensors itself and pass Rust a count that disabled its check. It now passes each shared tensor's count,
and Rust removes those below the floors, as it does experts and router rows. Python keeps what needs the model: the counting, the
carry, rare words, and an expert's running statistics, for which it asks Rust's verdict.
