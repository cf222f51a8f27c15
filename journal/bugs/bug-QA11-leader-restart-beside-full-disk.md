# QA11: a restart of the leader beside a full disk stalled the ledger

Found by a model, as tester. bug-D4c-restart-beside-full-disk-stalls-ledger.md has the cause and the fix. The test is case QA11.
