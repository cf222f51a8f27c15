# S2c: a validation within a round changed an attribute

Found by a model, as tester. It is the fixed part of bug-S2b-validation-pass-changes-attribute.md. The test is case S2c.
