# Reverted founder without a witness

This open case was found while fixing [reverted_founder_forks_history](reverted_founder_forks_history.md),
which has its cause, the attempts, and the two histories that a node cannot tell apart. Its test is the script of this
name in `test/reproductions`, an expected failure.

`TestLimitFounderOnItsFirstImageNeedsAWitness` has replaced the script.
