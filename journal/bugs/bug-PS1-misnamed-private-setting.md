# PS1: misnamed private setting (open)

**Found by.** A model.

**Symptom.** `training_config = {"share_budget": 0.05}` is accepted, and the private sites spend the default share of 0.5.

**Cause.** The top level holds both the private settings and the keys of the sites' scripts, which nobody declares.

**Fix.** None that is compatible. A namespace for the scripts' keys would refuse every configuration of 0.3.1 that has one. A private site
that refuses the keys which its script has not declared would stop whenever the operator adds a key for another site's script.
Under `private`, every unknown key is refused.

**Test.** `test_misnamed_private_setting_is_refused` in tests/system/api/test_actions.py, expected to fail.
