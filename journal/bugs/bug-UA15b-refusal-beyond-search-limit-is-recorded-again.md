# UA15b: A refusal beyond the search limit is recorded again

**Found by.** A model, while fixing UA15.

**Symptom.** As UA15, if the repetition comes about 20 rounds after the refusal or later. The verdict stays the same.

**Cause.** The archive has no index by submission id, and a begin searches only 16 archived histories.

**State.** Open. Without that limit, each stale begin could read the whole archive. An index needs a new kind of archive record, which
backups must carry too. It was not tried.

**Test.** `tests/known_bugs/recovery/refusal_beyond_search_limit_is_recorded_again.py`.

**After the second fix of UA15.** The refusal must also precede the site's latest 128 archived ones, or have been archived before the upgrade
to feature level 4. The script has only 40, so it now passes. `refusal_that_left_the_index_is_not_recorded_again` in
crates/ledger/tests/ledger/late_refusals.rs is expected to fail.
