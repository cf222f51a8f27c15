# A manifest declares its configuration

A model wrote this entry. All data is synthetic.

## The problem

The outlier rule scales the peers' figures by the ratio of the learning rates. Release 0.3.1 estimated a submission's rate from its RMS, which is
the figure under test. Two histories with the same log then needed opposite verdicts (UJ1b against VA5, OC4 against OC5), so each fix reopened
another bug.

## The options

| Option | Result |
|---|---|
| Compare only the submissions of one hash of `training_config` | After every change of any key, the first four commits have no peers and are merged unjudged. A schedule of learning rates would do that in every round, and a site could get there with any new hash |
| The same, with all peers until half of them have the new hash | Safe, but it decides differently only between a half and two thirds of a round's commits |
| The manifest declares the rate itself | A site could raise its own limit, and every client would have to interpret the configuration |
| **The manifest declares the hash, and the ledger looks up its rate** | Every submission is compared with all peers, at an exact ratio. An unknown hash counts as none |

The first two were rejected by argument, and not built. The node computes the hash, so no client needs a canonical form of JSON.

A site does not know which configuration its script read. It declares the one that came with the base version's sync, and none if that version
came with two.

**The estimation stays.** Logs of feature level 4 must replay, and sites of release 0.3.1 declare nothing. For those sites UJ1b, OC4 and OC5 remain.

## Figures from before feature level 4

They have no rate (TC11, OC2). Taking it from the backup's settings merged an outlier if no round had used those settings (PD5). The backup also
has the record of its last round, with the configuration that the round really had, so the restore takes the rate from there.
