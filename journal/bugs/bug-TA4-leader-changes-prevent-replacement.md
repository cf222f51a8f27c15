# TA4: leader changes postponed the replacement of a dead node

**Found by.** A model, as tester.

**Symptom.** With elections more often than `replace_node_after`, a dead node kept its stripes and its vote (CORE-13).

**Cause.** Each leader counted from the start of its own term.

**Fix.** A leader also uses the time for which all views that it received have listed the node as down. It must itself have had no answer
for 4 s, because its predecessor may have had broken links.

**Test.** Case TA4.

**Cost and limits.** That time restarts on a node that restarts, or that hears no leader for 2 s.
