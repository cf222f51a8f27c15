# UP2: a node stays listed as slow for longer than the restore scenario waits (error of the scenario)

- **Found by** the simulation's `--restores` mode at 71b83dd7, in 6 of 10,000 seeds.
- **Symptom.** "timeout waiting for every node to be ready" after a restore over a network that loses and stalls messages.
- **Cause.** The faults delay a node during the import, so it is reported as slow. `SlowNodes` keeps such a node for up to 120 s by design,
  and the status lists it as a problem. `wait_until_ready` allows 60 s for a status without problems, while the faults continue.

  | Seeds | State at the timeout |
  |---|---|
  | 7001596, 7006378, 7006894, 7007816 | The node is still listed as slow |
  | 7004167 | It was listed for 60 s, until just before the timeout. The last status has a node that "has not caught up" |
  | 7008216 | It was listed for 54 s. The last status has two nodes that "have not caught up" |

  By reading, a stalled message explains the second text: a probe's read barrier has 700 ms, and a stall lasts up to 3 s. That was not traced.
- **Fix.** That of UQ1, which has the same cause. The scenario and its checks are unchanged, so such seeds can recur. They end before the checks of old disks and receipts.
- **Replay.** At that commit, `moefed-determinism --restores --first-seed 7001596 --log moefed=info`.
