# A founder on its first image acknowledges a removal that is later undone

**Found by** an independent test of the documented limits (a model).

**Trigger.** rare fault. Image the founder; admit four sites; start the founder from the image, partitioned;
`project remove`; heal.

**Expected.** exit code 4.

**Got.** `project remove` exits 0. After the founder rejoins, the removed file is readable again. In one run it also
served a file whose removal the majority had acknowledged.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/consensus/protocol/sole_voter.go:37 resumes after 4 s. Inferred.

**Same mistake elsewhere.** none found.

**Status: open.** No fix has been tried yet. Suggested: no automatic one exists: the image cannot be distinguished
from a real federation of one. Safety is possible at a cost: after every restart, a sole voter waits for `core
recover`, or for an external witness. That affects only federations of one or two sites.

**Test.** `test/reproductions/wrong/reverted_founder_forks_history.py`, an expected failure.
