# K9: a blocked log stopped the rounds

It has the same cause as the bug in [bug-K2-K9-log-stops-rounds.md](bug-K2-K9-log-stops-rounds.md), which describes both. Its test is case K9 of
tests/known_bugs.
