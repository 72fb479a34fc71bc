# Two reverted voters without a witness

This open case was found while fixing [two_reverted_voters_undo_revocation](two_reverted_voters_undo_revocation.md),
which has its cause, the attempts, and the two histories that a node cannot tell apart. Its test is the script of this
name in `test/reproductions`, an expected failure.

`TestLimitRevocationNeedsOneReachableHolder` has replaced the script.
