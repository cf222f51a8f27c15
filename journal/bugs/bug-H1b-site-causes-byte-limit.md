# H1b: one site got everyone's upload cut

It has the same cause as the bug in [bug-H1-superseded-submission-waits.md](bug-H1-superseded-submission-waits.md), which describes both. Its test is case H1b of
tests/known_bugs.
