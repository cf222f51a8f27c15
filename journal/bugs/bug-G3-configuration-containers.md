# G3: the configuration check skipped named tuples, slots and class attributes

**Found by.** A model, as tester of the clients.

**Symptom.** A top-1 model joined a top-2 cluster.

**Cause.** Only `__dict__` was read.

**Fix.** Every stored attribute is read, through `inspect.getattr_static`.

**Test.** tests/known_bugs: case G3.
