# F3: a site with slow connections never joined the next study

**Found by.** A model, as tester of the site client.

**Symptom.** Behind a proxy that took 3.5 s for each CONNECT, every sync exited with 3.

**Cause.** Only a query with a fixed timeout of 3 s could replace the study.

**Fix.** Any request that sees another study records it, and the next open adopts it; `site sync` reopens by itself.
Cost: an open waits up to 10 s instead of 3 s while no connection has failed.

**Test.** `test_site_within_a_round_gets_a_refusal_and_discards_its_model_without_another_request` in
python/tests/test_next_study.py.
