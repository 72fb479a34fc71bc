# With one link cut, a failed disk keeps its margin

**Found by** an independent test of the core (a model).

**How it showed.** A site had no link to the leader of an idle `durability` group, and one of its disks failed. 15 s later
the disk was still `up`, and a duplicate was saved on it. The promised failure then lost that file.

**Cause.** A core refused proposals only once the group had committed without it. So it held each of the store's reports
until that timed out, which causes no failover.

**Fix.** A core also refuses proposals when it has known no leader for 3 s while a majority confirms its reads. Avoiding a
core after any timeout would also move callers whose requests are merely slow. A proposal that was accepted before still
waits for its caller's timeout, which is 4 s for a report.

**Tests.** `TestCoreWithoutALinkToTheLeaderOfAnIdleGroupRefusesProposals`, and
`test/reproductions/loss/one_broken_link_hides_disk_failure.py`.
