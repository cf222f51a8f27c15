# V4: a node with a disk from before a restore by 0.1.0 served an old version

- **Found by** a model, as tester of suspected losses. It was known as N21.
- **Symptom.** `/v1/round` gave version 1 until the digests stopped the node, and indefinitely beside a node of 0.1.0.
- **Cause.** Both logs had the incarnation id 0 and equal log ids, so the node applied new entries to the old state.
- **Fix.** A node with the incarnation id 0 serves only after it has compared its latest version with the leader's, and stops as
  diverged if it is behind after a read barrier. This does not cover such a node that is itself elected before the comparison, nor
  a divergence through faulty memory: the digests still find those only afterwards.
- **Test.** Case V4 of tests/known_bugs. In a debug build, an assertion of openraft can stop the node first.
- **Cost.** One status request after each start, in clusters that 0.1.0 created or restored.
