# M3: no acknowledgement within 5 s beside broken links

- **Found by** the simulation's `--mistakes` mode, in 1 of 3,000 seeds at 5e415b3: seed 91000531.
- **Symptom.** In the replay, one-way faults of the leader and of a voter delay the election by 3.3 s. That voter wins it, reaches half of
  the nodes, and still leads 1.6 s later.
- **Cause.** The round had a byte limit, so `OverloadFilter` took the new leader's silent peers for overloaded ones for 2 s.
- **Fix, test and cost.** Those of [UP4](bug-UP4-badly-linked-successor-keeps-leadership.md). A directed test shows the bug only if the
  voter does not inherit its predecessor's view, in which every other node is down.
