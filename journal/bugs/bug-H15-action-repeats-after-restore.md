# H15: an action was executed again after a restore

It has the same cause as the bug in [bug-A9-H15-request-executes-again.md](bug-A9-H15-request-executes-again.md), which describes both. Its test is case H15 of
tests/known_bugs.
