# N27b: a cycle of comparisons releases a better version (open)

- **Found by:** A model, as tester.
- **Symptom:** Versions with different reporters beat each other in a cycle. The last becomes the best, and the first, which beats it, is
  released.
- **Cause:** The comparison on common reporters is not transitive.
- **Fix:** None is possible with bounded retention. In a cycle, each choice of the best loses to another version. Retaining that one too
  only moves the failure: once any version X has been released in favour of B, later reports can make a version C beat B and lose to X. Then
  either C is the best and the released X beats it, or B stays the best although C beats it. The ledger would have to retain every scored
  version, at 10 GB each. Comparing means is transitive, but lets the absence of one site with a high loss select a version that is worse at
  every other site.
- **Test:** Case N27b, expected to fail.
- **Cost and limits:** Pin the candidates. With the same reporters for all versions and constant record counts, there is no cycle.
