# X2: a backup omitted the better version with few reporters

It has the same cause as the bug in [bug-X1-X2-backup-omits-best-version.md](bug-X1-X2-backup-omits-best-version.md), which describes both.
Its test is case X2 of tests/known_bugs.
