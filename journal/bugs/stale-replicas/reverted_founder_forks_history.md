# A founder on its first image acknowledges a removal that is later undone

**Found by** an independent test of the documented limits (a model).

**Trigger.** rare fault. Image the founder; admit four sites; start the founder from the image, partitioned;
`project remove`; heal.

**Expected.** exit code 4.

**Got.** `project remove` exits 0. After the founder rejoins, the removed file is readable again. In one run it also
served a file whose removal the majority had acknowledged.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Cause.** A sole voter resumes after 4 s, and the image has no trace of the other sites. The profile knew of a
later position, but sent it only with lookups, and the core ignored a position that its log had not reached.

**Fix.** Each call of a profile declares the index of its last change in `access`. A sole voter whose log ends
before that answers unavailable, and says why. A store or gateway that outlives the rollback keeps the core from
resuming at all.

**What no rule can close.** In history A, the founder admits sites, and its whole machine goes back to the first
image behind a partition. In history B, it is a federation of one that lost power at the moment of the image. A
profile without a later change sends the same request to the same disks in both. A federation of one must serve in
B, so waiting in A would need an administrator after every restart. The check also ends once the forked log has
grown past the profile's index.

**Cost.** After a deliberate rollback of a sole voter, profiles with lost changes get exit code 4 until the log
passes their index or their `positions-v1` is deleted.

**Test.** `TestWitnessesStopASoleVoterOnOldDisks`, and `test/reproductions/wrong/reverted_founder_forks_history.py`.

`TestLimitFounderOnItsFirstImageNeedsAWitness`
tests this limit of the [trust model](../../../docs/promises.md#rollbacks).

That test runs real processes. In virtual time the core exited at the rejoin, as designed, and then could not lock its metadata
again, probably because the lock outlives an exit inside the test process.
