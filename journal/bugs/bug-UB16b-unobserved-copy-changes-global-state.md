# UB16b: an unobserved copy mixes patients through a global

**Found by.** A model, while fixing UB16.

**Symptom.** The private passes see what a validated copy wrote to a global or a class attribute, if the copy precedes the `Site`.
By the code, the same holds for a second instance, an unpickled or compiled copy, a copy in another thread, and a global array
above 1 MiB.

**Cause.** Only a deep copy of the open `Site`'s model has the wrappers of `OutsidePasses`.

**Tried.** The fix of UB16 covers the copies that have wrappers. It omits compiled calls, other threads and large objects, where the
site's own writes cannot be distinguished and would be hidden too. Giving every live instance of the model's class the root's
wrappers passed the test, but was undone: with two open `Site`s that share such an instance as a teacher, their models could no longer
be unpickled.

**Test.** `test_write_of_a_validated_copy_to_shared_state_is_hidden[True]` in python/tests/test_outside_copies_and_moves.py, expected to fail.
