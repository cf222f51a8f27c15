# VA6: A withdrawn rate hid an outlier after a revert

- **Found by** a model, as tester. A regression of the fix of UA1.
- **Symptom.** The operator pauses, reverts a round at 100 times the usual `learning_rate`, corrects the rate and resumes. A site that keeps
  the harmful rate is merged without a report.
- **Cause.** `scale_peers` also counted the rate with which the round had opened, although the round had replaced it.
- **Fix.** It counts only the current rates of the retained rounds. The initial rates still serve to infer a figure's rate.
- **Cost.** A site that trained at a withdrawn rate, or at that of a released round whose successors have a lower one, gets no higher limit.
- **Tests.** `tests/known_bugs/recovery/withdrawn_rate_hides_outlier_after_revert.py`, and
  `rate_that_an_empty_round_replaced_hides_no_outlier` in crates/ledger/tests/ledger/outliers.rs.
