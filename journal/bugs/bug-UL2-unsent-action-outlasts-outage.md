# UL2: an unsent action outlasted an outage

Found by a model. bug-UC6-restore-forgets-revocation-during-outage.md has the cause and the fix. The test is case UL2.
