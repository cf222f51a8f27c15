# W10: a site's upgrade from 0.1.0 discarded its receipts and spool

**Found by.** A model, as tester of the fixes of the site's client.

**Symptom.** The first sync reported another study. The fix of F10 introduced it.

**Cause.** 0.1.0 stored the layout without `files` and `statistics`, so its hash differed from the cluster's.

**Fix.** The hash covers only the fields that every release stores. The incarnation and the first version tell other studies apart.

**Test.** tests/known_bugs: case W10.
