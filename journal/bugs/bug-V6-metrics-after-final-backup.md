# V6: metrics accepted after the final backup are lost

- **Found by:** A model, as tester of recovery.
- **Symptom:** A report was `accepted`, and was in neither the backup nor the next study.
- **Cause:** Nothing ended reports.
- **Fix:** That of V5: the report is refused.
- **Test:** Those of V5.
- **Cost and limits:** Any backup of a finished study has this effect, a scheduled one too. `round resume` and `study finish` undo it.
