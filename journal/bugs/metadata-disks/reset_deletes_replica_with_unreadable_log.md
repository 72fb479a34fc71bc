# `core reset` deletes a replica whose log directory fails `stat`

**Found by** a review of the code (a model).

**Symptom.** With an I/O error on `raft/log`, the copy was removed instead of renamed, with its readable state.

**Cause.** `MoveAside` took every error of `stat` for a directory without a copy.

**Fix.** It removes the directory only if the log does not exist.

**Test.** `TestMoveAsideKeepsACopyWhoseLogIsUnreadable`.
