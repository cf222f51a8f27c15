# QA3: Packs that were unreadable at the start were never read again

Found by a model, as tester of the core. Their records counted as lost, and a replacement of the nodes dropped them.

**Cause.** The archive skipped a pack after an I/O error as after a checksum failure.

**Fix.** The writer reads such a file again each second while records are missing. Until it succeeds, the node reports no record
as absent, and does not compact the file.

**Test.** `read_errors::packs_that_are_unreadable_at_the_start_are_read_again`.
