# After a restore, an obsolete narrowing fails every protect of a new file

**Found by** an independent test of the operator's tools (a model).

**How it showed.** A collection was saved in north, released, and then published and saved in south. After the restore
of a current backup, each `protect` of a new file exited 6.

**Cause.** The publish replaced the root's rule in the core, but not the agent's record of it, which the agent repeats
in every later history.

**Fix.** A publish that replaces the rule deletes that record before it registers the region.

**Tests.** `TestPublishDeletesOnlyTheRecordOfTheRuleThatItReplaces`,
`test/reproductions/hang/restore_repeats_replaced_region.py`.
