# I11: export without config keeps other model

**Found by.** A model, as tester.

**Symptom.** An export of a model without files was accepted into a directory with another model's configuration and tokenizer.

**Cause.** All of an empty set of files matched the directory, so it counted as the same model's.

**Fix.** Without files to compare, weights in the directory must be an export of the same cluster.

**Test.** `model_without_files_is_exported_beside_a_configuration_only_if_no_other_model_owns_it`, and case I11.
