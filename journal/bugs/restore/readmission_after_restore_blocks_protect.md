# An admission after a restore makes the protect of a narrowed path exit 6

**Found by** an independent test of the operator's tools (a model).

**How it showed.** After the backup, a collection in valley got its first copies, in north, and a site joined only north.
The restore kept the rule but no stripe. Once the admission was repeated, every `protect` of that path exited 6.

**Cause.** A joining site is excluded from a rule's region if it is outside the collection's, which the durability
group learns only from stripes.

**Fix.** The restore records the region of each collection that has rules but no stripe.

**Tests.** `TestJoinPreservesTheContainmentOfARestoredRuleWithoutStripes`, which runs with and without that step, and
`test/reproductions/hang/readmission_after_restore_blocks_protect.py`.
