# XE3: a round is published late while two nodes have broken links and a third is down (open)

**Found by.** A model, with seed 9002546 of the simulation's `--mistakes` mode at 17cc281.

**Symptom.** The round was not published 5 s after its deadline. Two nodes were each fetching one missing blob. In seed
9007993, with broken links at one node, no submission was acknowledged within 5 s. The causes may differ.

**Open.** There was no time to find the cause, so it has no directed test.
