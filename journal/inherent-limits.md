# Known issues that no fix can remove

A model wrote this entry. Each row is a limit of the guarantees, and is not called fixed.

| Issue | Why it stays | What the user gets |
|---|---|---|
| N12: a faulty site among a study's first four commits is merged | Take two runs with the same first commit, and later deltas of that size in one and far smaller ones in the other. They need opposite verdicts from one state. The close has the evidence, but omitting an acknowledged submission breaks P2 and P3. Withholding the verdict makes one site's acknowledgement depend on others, and sites that submit in turn never get one | The close does judge those commits against the later ones. The status names the site and the revert, and an alert fires |
| N13: all sites raise their rate over 30 times in their scripts, and the first third lose a round | The same two runs, after a study's start. Accepting the first such commit would accept every faulty site | A refusal with the figures. A rise in `training_config` [refuses nobody](declared-configuration.md) |
| N27b: versions with different reporters beat each other in a cycle, and a better one is released | Once any version X is released in favor of B, later reports can make C beat B and lose to X. Only retaining every scored version avoids it. Comparing means is transitive, but one absent site then selects a version that is worse everywhere else | No cycle exists with the same reporters and record counts. A pin keeps a candidate |
| TA9b: reverted best versions fill the disks | The ledger cannot tell whether a revert was a mistake. A release can lose the study's best weights (OF1b), and a wait loses nothing | `disk_full`, which counts the pinned and best versions. `best_metric = "off"` releases them |
| N21: a node with faulty memory answers from a diverged ledger until the next digest | A digest after every entry would still miss a bit that flips between the digest and the read, or in the response. Only comparing each answer with a majority's prevents it, which is Byzantine fault tolerance | The node stops at the next close, publication or action. Weights are verified by their hashes, and published only on a majority's agreement |

A close that *stops* the publication of a merged outlier was considered for N12. It would turn one faulty site into an outage until an operator
acts, and a revert already restores the previous weights.
