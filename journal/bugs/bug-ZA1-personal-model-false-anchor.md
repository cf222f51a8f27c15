# ZA1: a personal model was refused as an outdated anchor

- **Found by** a model, as tester of the fix of S10. No release had it.
- **Symptom.** A copy of the model that trained on `(personal - shared.detach()).square()` made `submit` raise `InvalidInputError`.
- **Cause.** Any differentiable difference between a parameter and an outdated copy counted, even if its gradient reached only the copy.
- **Fix.** It counts only if the parameter's operand requires a gradient.
- **Test.** `test_outdated_copy_is_refused_only_as_an_anchor[personal-False]`.
