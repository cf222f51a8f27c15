# OH2: `cluster init` discards a study after an earlier study's disks were read

- **Found by:** A model, as tester of the fix of OE2, which caused it.
- **Promise:** CORE-02: a receipt is `stale_base` exactly if its round was discarded.
- **Symptom:** After study 2, the operator exports a model from the kept disks of study 1, empties the nodes, and runs `cluster init`.
  Sites list their merged submissions of study 2 as refused.
- **Cause:** `recreate_cluster` in crates/client/src/admin/study.rs continued the incarnation that answered last, even if later studies existed.
- **Fix:** It does so only if that incarnation has executed an action since each later study began, and has a version which that study
  lacks. Never continuing it would refuse the real rounds of an operator who abandons a mistaken `cluster init` for the old disks.
- **Test:** Case OH2. Case OH2b checks the abandoned study, and also passes without this fix.
- **Cost and limits:** No cost. If the old disks only close rounds at their deadlines, the later study is continued. A site then keeps the
  verdicts of the rounds that it has seen published.
