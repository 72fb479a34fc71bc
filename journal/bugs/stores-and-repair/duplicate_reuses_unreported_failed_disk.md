# A file reuses a copy on a disk whose failure is not yet reported

**Found by** the fix for [a cut link to the leader](../stale-replicas/one_broken_link_hides_disk_failure.md), as its remainder (a model).

**How it showed.** A site's link to the leader was cut, one of its disks failed, and a duplicate of a file on it was protected at
once, with exit code 0. After the loss of two sites and a second disk of that group, it was unreadable.

**Cause.** A file that reuses a copy shares its present margin. A store checks its disks and reports every 2 s, and a report
that its core accepts just after the cut waits for its timeout of 4 s.

**Fix.** A shorter timeout would only narrow the window. Before a snapshot commits or a project's copies are verified, the core has
every store probe its disks (`CheckDisks`). It waits until each disk of the new copies has passed, or the log has its failure or
new attachment. The existing check of redundancy then makes the agent upload the file again. A store to which the core has no link
is asked through another core. The check is not made at each link, where a slow disk would delay every batch of every owner.

**Cost.** One probe of 64 KiB on each used disk for each such step; concurrent steps share it. A hung disk delays the saves that
use it until it counts as failed, after 30 s, and other saves by 0.5 s and a scan of their new copies. In the script, `protect`
took 4.9 to 5.1 s instead of 0.3 to 0.4 s, and the file survived in three of three runs instead of none.

**Tests.** `TestSaveWaitsUntilAChangeOfItsDisksIsLogged`, `TestDiskCheckOmitsADiskThatHasJustFailed`, and
`test/reproductions/loss/duplicate_reuses_unreported_failed_disk.py`.
