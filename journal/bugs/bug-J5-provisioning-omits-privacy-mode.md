# J5. A repeated provisioning ignored `--privacy`

- Found by: a model, as tester of the operator's tools.
- Symptom: After a failed first attempt, the command succeeded with differential kits.
- Cause: Sites entered the inventory before their kits had the mode, so the repetition found no new site.
- Fix: Kits are written last, and a site enters the inventory only after its kit has the mode.
- Test: `repeated_commands::provisioning_applies_the_privacy_mode_after_a_failed_attempt` (end to end).
- Cost: A site name that conflicts with an account is refused after the nodes' files are written.
