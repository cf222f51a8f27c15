"""A black-box check of moefed's promises under faults. README.md maps each promise to its check."""
