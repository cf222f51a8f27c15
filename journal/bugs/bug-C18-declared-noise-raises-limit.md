# C18, S24: a wrong rate passed with a matching declaration of noise

- **Found by** a model, as tester of small clinics. It was known as S24.
- **Symptom.** A site whose script set `noise_step` to 1 was accepted, and the loss rose from 1.1 to as much as 18.
- **Cause.** The reference grew with the declared noise, without a limit.
- **Fix.** From feature level 4 on, a declaration counts only as far as the operator's `noise_step` explains it. A limit by the noise
  before the rate was rejected: the site declares that too, and honest rates differ widely.
- **Test.** `declared_noise_justifies_no_deltas_beyond_what_the_noise_step_can_cause` in crates/ledger/tests/ledger/outliers.rs.
- **Cost.** The ledger reads one key of `training_config`. If a custom client adds far more noise than its peers and than `noise_step`,
  the operator must raise that key.
