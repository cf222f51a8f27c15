# PA3: One lost node and one restart stop the ledger of five nodes

- Found by: a model, as tester. It is a regression of the fix of TA1.
- Promise: CORE-13.
- Symptom: Five nodes are in zones a, a, a, b and c. The voter of zone a is lost, and the node of zone b restarts within `replace_node_after`. Four nodes run, but the ledger waits for the lost one, and the status advises `cluster resume`. Before the fix, the submission is accepted.
- Cause: `choose_voters` in `crates/ledger/src/nodes.rs` takes three voters for these zones. With one of three missing, one restart leaves no majority that kept running.
- Script: `tests/known_bugs/nodes/three_voters_stop_after_loss_and_restart.py`

**Fixed** for a restart of the process by the [boot record](../boot-records.md), and for a reboot by the replacement of the dead voter after 4 s.
A reboot within those seconds is V14.
