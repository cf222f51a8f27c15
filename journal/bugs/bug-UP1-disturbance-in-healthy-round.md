# UP1: the punctuality scenario disturbs the round that it checks as healthy (error of the scenario)

- **Found by** the simulation's `--punctuality` mode: seeds 7001785 and 7008506 at 71b83dd7, 2 of 10,000.
- **Symptom.** "P9: healthy round 3 waited" 800 ms and 2,642 ms. Every punctual site is accepted.
- **Cause.** The disturbance begins up to 5 s before the deadline of round 2, after a request that finds the leader. In both seeds it takes
  effect only as round 2 closes, so the whole outage belongs to round 3. The close counts an outage twice, and an upload in progress gets
  the counted time beyond a quarter of the period (docs/load.md), here 6 s.

  | Seed | Version 2 published | Counted delay | Calculated wait | Measured wait |
  |---|---|---|---|---|
  | 7001785 | 48.84 s | 48.91 to 52.52 s, of which 3.3 s are an outage | 0.9 s | 0.8 s |
  | 7008506 | 48.80 s | 48.80 to 53.05 s, all an outage | 2.5 s | 2.6 s |

- **Fix.** The nodes behave as documented, to within a tick. The scenario now finds the leader before it sleeps, so the disturbance begins
  in the 5 s before the deadline. Its checks, limits and distributions are unchanged.
- **Test.** With the disturbance confined to the last 25 ms, 2 of the 150 seeds from 8000000 failed in this way before the change, and none
  after it.
- **Replay.** At that commit, `moefed-determinism --punctuality --first-seed 7008506 --log moefed=trace`.
