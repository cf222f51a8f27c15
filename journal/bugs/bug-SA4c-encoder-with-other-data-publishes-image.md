# SA4c: encoder with other data publishes image

**Found by.** A model, in the review of documented limits.

**Symptom.** As SA4b, if the module that calls the image's layers also receives data in every row.

**Cause.** Nothing shows which of the module's inputs reach a layer.

**Earlier.** The rule of SA4b was tried on this case and does not cover it. Autograd's graph has no node for an input without a
gradient, so it cannot tell added data from a dropout mask. Inheriting any input's placeholders would withhold the layers of the
other input, as in SF3.

**Fix.** A branch with one input stores its placeholders in its output's autograd node. `list_row_sources` in row_graph.py follows
a later branch's input back to such nodes, through row-wise operations. It gives up at any operand without a gradient, except a
scalar factor or a dropout mask, so other data never inherits placeholders. Distinct inherited rows also show that the input is
not constant, even if the model reorders them.

**Costs and limits.** One walk of the graph for each branch that needs records. SA4d remains.

**Test.** `test_placeholders_stay_placeholders_in_an_encoder_with_two_inputs` and
`test_later_branch_inherits_placeholders_unless_other_data_reaches_it`.
