# UR1: Two or three new sites disabled the outlier check

- **Found by** the simulation's `--mistakes` mode: seeds 7004375, 7006458 and 7008553 at 71b83dd7.
- **Symptom.** The earlier sites miss a round. Two or three sites then commit for the first time, and a delta of 65,536 times the usual
  size is merged after them. Before their commits it would have been refused.
- **Cause.** `Peers::select` adds absent sites only to fewer than two peers, but `can_justify_refusal` needs four if all are new.
- **Fix.** From feature level 4 on, such peers refuse a submission that is also an outlier against the two most recent absent sites.
  Both must agree, so that small new sites cannot refuse a delta of the earlier size.
- **Cost.** None.
- **Test.** `two_new_peers_refuse_an_outlier_if_the_absent_sites_agree` in crates/ledger/tests/ledger/outliers.rs.
