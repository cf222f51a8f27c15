# Bugs

Each `bug-ID-*.md` has one bug's cause, and its fix or what was tried. Models wrote them.

Up to release 0.3.1 each bug had a script in `tests/known_bugs`, which these files name. [tests.tsv](tests.tsv) gives each script's
successor, or the reason why it was retired. The scripts, with their `--control` runs, are in commit 565a8f95.
