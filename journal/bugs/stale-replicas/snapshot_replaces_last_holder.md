# A snapshot replaces the last holder of a committed entry

**Found by** a review of the known limits (a model).

**How it showed.** By reading, and then in the simulation: voters on old disks elected a leader without a committed entry, and
compacted its log. Its snapshot replaced a learner's state without a report.

**Cause.** A snapshot showed only its last term and index, which contradict nothing once they exceed the holder's.

**Fix.** The applied state has the first index of each of its last 32 terms. The receiver compares the term at its own commit index,
and records a conflict as for a log. Running hashes were rejected, because a leader keeps too few for a replica that needs a snapshot.
Two leaders of one term, or over 32 later terms, still go unnoticed.

**Cost.** Up to 400 more bytes in each applied batch.

**Test.** `TestSnapshotDoesNotReplaceCommittedEntriesThatTheLeaderLacks`.
