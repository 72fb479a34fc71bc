# A paused or starved process drops a healthy metadata disk

**Found by** `make race` on an overloaded machine, once.

**Symptom.** `TestBitFlipInAnyFileCostsAtMostItsDisk` failed after one flip in the second label with "the last
metadata disk failed: unreadable label", so the first disk had left the mirror too.

**Cause.** That run was not repeated, so its cause is inferred. Two defects that together give this message are
confirmed by tests. `diskguard` abandoned a call 2 s of wall time after a single successful probe of another disk,
even if the whole process had not run in those 2 s. And a corrupt label on the only member ended the core, although
the process knows the label and every other file was intact.

**Fix.** A call is abandoned only after five successive probes, 0.5 s apart, have succeeded while it stayed blocked.
Each probe needs the process to run. The only member rewrites a label that is present but corrupt. A missing, empty or
different label still means a replaced directory.

**Cost.** Four more synced probes for each call that hangs. The wait is still 5 s plus the time of the probes.

**Tests.** `TestStallOfTheProcessAfterOneProbeCostsNoDisk`, `TestDamagedLabelOfTheLastMemberIsRewritten`.
