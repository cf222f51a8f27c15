# SA5c: retrained router keeps word counts

**Found by.** A model, in the review of documented limits.

**Symptom.** A router that reads word counts is restored to the base without its experts and trained again. The column of a word
with 4 records is published.

**Cause.** The router and all of its experts share one meter.

**Earlier.** The fix of SA5b would count every pass's words once for each expert, and keep as many snapshots. That was not built.
Resetting the shared meter is what caused SA5.

**Fix.** The router has one meter and its experts another, so their words are counted twice. SA5d remains.

**Test.** `test_router_that_trains_again_from_the_base_has_only_its_later_words`.
