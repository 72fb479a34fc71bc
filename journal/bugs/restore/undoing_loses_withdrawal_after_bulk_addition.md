# The undoing of a restore loses a withdrawal after an unrelated addition of many paths

**Found by** a tester (a model), as a cost of the rule that a repetition withdraws no later addition.

**Trigger.** The surviving history adds 300 named files of another collection, and tags the project. The undone history removes a file.

**Cause.** A record of the project's history has at most 256 paths, so one with omitted paths may overlap any removal.

**Open.** Ignoring the omitted paths would withdraw a legitimate file from a tag irreversibly, while a lost removal can be repeated.
A fix needs the record to name its collections. 359f116d repeats no removal at all.

**Test.** `test/knownissues/access/undone_restore_loses_removal_after_unrelated_bulk_addition.py`.
