"""Example programs. As a regular package, it takes precedence over an installed package of the same name."""
