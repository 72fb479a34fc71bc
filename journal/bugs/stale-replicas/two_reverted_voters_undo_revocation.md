# Two reverted voters undo an acknowledged revocation

**Found by** an independent test of the documented limits (a model).

**Trigger.** rare fault. Three of seven cores are down, and `revoke` exits 0. The other four sites stop. Two start
from earlier images, together with the first three.

**Expected.** exit code 3 or 4.

**Got.** the revoked member's `cat` exits 0 with the content. With one reverted voter it exits 3.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Cause.** After 2 s, restarted voters count each other's answers. None of the five had the entry, and only cores
were asked.

**Fix.** Stores and gateways follow the last committed entry of `access` and `durability`, through any core, and
repeat it to a restarted one. Its floors then cover that entry, as they cover a learner's, and `status` says why it
waits.

**What no rule can close.** Take seven voters, of which 1 and 2 are silent, and restart every process of sites 3 to
7. In history A, sites 1 to 4 committed a revocation while 5 to 7 were off, and 3 and 4 went back to images. In
history B there was no revocation, 1 and 2 are destroyed, and 3 and 4 crashed at the moment of those images. Sites 3
to 7 have the same disks and receive the same messages in both. B is the promised loss of two sites followed by a
restart, after which a voter must resume with 4 of the other 6. So waiting in A breaks that promise in B.

**Not built.** Agents and profiles do not raise a core's floors, because any user could then stop every recovery
with an invented position. Witnesses keep the entry in memory only, and learn it some milliseconds after its
acknowledgement; one that has restarted since knows nothing.

**Cost.** One long poll per store and gateway, with at most 50 replies per second. A core whose witnesses are ahead
waits for a holder of the entry, or for `core recover`.

**Test.** `TestTwoRevertedVotersWaitForWhatAWitnessHasSeen`, `TestWitnessesStopASoleVoterOnOldDisks`, and
`test/reproductions/access/two_reverted_voters_undo_revocation.py`.

`TestLimitRevocationNeedsOneReachableHolder`
tests this limit of the [trust model](../../../docs/promises.md#rollbacks).
