# XE1: a repeated refused input got another receipt after its base was pruned

**Found by.** A model, from a lead of the site client's tester.

**Symptom.** Over 96 bases later, the same input got a new id and a new refusal, whose reason could differ (SITE-05).

**Cause.** Pruning kept a fingerprint only of a counted input.

**Fix.** Pruning moves the refusals to `refusals/`, where a repeated input without a record finds its own.

**Cost.** One small file for each refused input, without a limit. Refusals that an earlier release has pruned are not recovered.

**Test.** `pruned_input_still_gets_its_refusal` in crates/client/tests/simulated/submissions.rs.

**That tester's other leads.** Four are G17, G18, G19 and G22, and power loss is G4 and G5. The last was examined only by reading: `sync`
waits for the spool's maintenance for up to its timeout while a lookup is unavailable, and then succeeds with a warning. That wait stays,
because the maintenance is what sends lost chunks again, and a command that exits earlier would cancel it.
