# OB8: with manual routing, a resumed checkpoint loses its tokens

- **Found by:** a model, as tester. Release 0.3.0 has it too.
- **Promise:** P8: a delta is weighted by the tokens that trained it.
- **Symptom:** After a kill at step 12 of 16, the whole delta is accepted with 1,024 of its 4,096 tokens.
- **Cause:** As in OB9. `_synchronize_step_log` restores counts only if the round's first sample has none.
- **Script:** tests/known_bugs/training/manual_routing_resume_loses_token_counts.py.
- **Fix and cost:** Those of OB9. The round's first sample now precedes its first step, and has no tokens.
- **Test:** the script.
