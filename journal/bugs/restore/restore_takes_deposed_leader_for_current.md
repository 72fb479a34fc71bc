# A restore takes the replica of a deposed leader for current

**Found by** a review of `core restore` (a model).

**How it showed.** The leader of `access` was cut off, and appended eight commands of its own site. The others elected a leader and
committed a `project remove`. All cores stopped, and the former leader restored. Neither that nor the next `grant` needed a flag, and a
member read the removed file.

**Cause.** A reset replica is read to the end of its log, and was compared with the gateways by index alone. Its uncommitted entries
had passed the index of the removal.

**Fix.** Gateways and running cores also report the entry's term. A reset replica that ends in an earlier term counts only up to the
index before that entry. So it is not current, and precedes the replicas that have the entry.

**Cost.** A gateway that started after an election reports that election's term, so a replica that missed only the election may
need `--allow-unknown-restrictions`.

**Tests.** `TestResetReplicaOfADeposedLeaderIsNotCurrent`, `TestRunningReplicaOfALaterTermIsNewerThanALongerLog`,
`TestNodeReportsTheTermOfTheLastCommand`, `test/reproductions/access/restore_takes_deposed_leader_for_current.py`.
