# UF1: a move to a node that reaches no replica blocks a publication

- **Found by** the simulation: seed 7005970 at 71b83dd7, 1 of 10,000.
- **Symptom.** A stripe's incoming node reaches the leader but none of its replicas, and one replica is cut off. The round is not published.
- **Cause.** The same as in UA12, whose journal file and case cover it: a move whose fetches fail is not aborted.
- **Other seeds of that commit.** With `--punctuality`, 7002982 has the symptom and the timeline of SE2. In 7001785 the disturbance falls
  into round 3, which the scenario takes for healthy. Its close waits 0.8 s, the counted time beyond a quarter of the period, as documented.
