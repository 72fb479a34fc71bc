# A restore consults the surviving nodes

[Selecting whole groups](restore-selection.md) has replaced most of these merges.

**Problem.** Independent tests showed that a restore revived revoked access, forgot regions and accepted a worse
backup than the survivors had. In each case it took the backup as the whole truth.

| Option | Result |
|---|---|
| Revoke every credential at a restore | Not built: every user would enrol again, and withdrawals and regions stay lost |
| Let nodes submit their knowledge after the restore | Not built: the federation serves before they have, and one site could expel another |
| Ask the nodes before the new history starts | Chosen: it needs no log command, and nothing is served in between |

The witnesses are cached directories, the replicas of running cores, and the replicas that `core reset` has moved aside
at the restoring site. A killed core's state lags its log, so the restore replays that log in memory.

A witness may be of another history than the backup, so most merges only restrict. Authorities and addresses come
from the newest directory, because the installed certificates must work.

**A wrong guess.** The first version did not refuse a backup for a better reset replica, since the administrator had
set that aside. The restoring core is always reset, so a sole survivor lost its later copies silently.

**Limits.** The witnesses are trusted, as voters are. A replica counts as current if it has the newest directory and
[the entries that gateways remember](../bugs/restore/restore_takes_away_site_for_current.md), and
[enough voters confirm that](../bugs/restore/restore_takes_replica_behind_cut_link_for_current.md). Reset replicas at other sites are not read.
