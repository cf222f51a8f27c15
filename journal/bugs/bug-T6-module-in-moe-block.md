# T6: a module in a numbered MoE block bypassed the floors

- **Found by** a model, as tester of training.
- **Symptom.** One patient's image was published with a cosine of 1.0.
- **Cause.** No branch was proposed below a numbered module.
- **Fix.** Every module that the site's own code calls is a branch.
- **Test.** `test_module_in_a_numbered_block_counts_its_own_records`.
- **Limits.** Progress that 0.3.0 carried for such a tensor is not sent. A library's MoE block still takes the site's count.
- **Cost.** It adds work to training steps, which was not measured.
