# N13: honest sites are refused after a rise of the learning rate (open)

It has the same cause as the bug in [bug-N12-N13-limits-of-the-outlier-rule.md](bug-N12-N13-limits-of-the-outlier-rule.md), which describes both. Its test is case N13 of
tests/known_bugs.
