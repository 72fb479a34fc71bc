# Repeating a move that a restore undid deletes index entries without `--confirm-deletions`

**Found by** an independent test (a model).

**Trigger.** The agent has completed a move, a restore undoes it, and the owner repeats it to an incomplete directory.

**Cause.** The repetition got the same move count, so the agent saw no move. For another root it even took the deletions as
confirmed.

**Fix.** A move count continues above the history's first index, so no two histories share one.

**Tests.** `TestRepeatedMoveDeletesNoEntryWithoutConfirmation`.
