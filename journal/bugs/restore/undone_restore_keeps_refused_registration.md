# The refusal of an undone restore keeps a collection suspended

**Found by** the whole-system test.

**How it showed.** A mistaken restore lost a `publish --move`, and a second restore had it again. `restore confirm` exited 1,
and said that the collection belonged to the former agent.

**Cause.** The new agent remembered that the first history had refused its registration. It forgot that only after another
registration, and the second history needed none.

**Fix.** It also forgets the refusal when the restored collection equals its record.

**Test.** `TestUndoneRestoreEndsItsRefusal`.
