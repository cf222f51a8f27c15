# M3: no acknowledgement within 5 s beside broken links (open)

- **Found by** the simulation's `--mistakes` mode, in 1 of 3,000 seeds at 5e415b3: seed 91000531.
- **Symptom.** In the replay, one-way faults of the leader and of a voter delay the election by 3.3 s. That voter wins it, reaches half of
  the nodes, and still leads 1.6 s later.
- **Cause.** The round had a byte limit. By reading, `OverloadFilter` then takes silent peers for overloaded ones for 2 s, also on a new
  leader. That rule is unchanged.
- **Still open.** No change was tried: the filter keeps the leadership from alternating in an overload.
- **Test.** None. A directed test with those faults between six nodes and a byte limit passed in each of 40 timings, and was discarded.
