# After the restore of a backup from before an upgrade, a snapshot ID names another tree

**Found by** an independent test of the operator's tools (a model).

**How it showed.** A backup of version 2 was restored after version 3 had been active. A `protect` that was retrying
through the outage got snapshot ID 2 again, so `cat --snapshot 2` returned other bytes with exit code 0. With a backup of
version 1, such a `protect` made no snapshot at all.

**Cause.** The restored federation ran at the backup's version for 2 to 4 s, until its leader had activated the lost one
again. Every rule that depends on the version was off in that interval, at cores, agents, stores and gateways.

**Fix.** `core restore` applies the activation itself, to every group, before the core can start. No node ever sees the
earlier version. This also covers a lost version 2, which used to wait until every site supported version 3.

Refusing proposals in the interval was considered and rejected: an agent chooses its behaviour from the directory
before it proposes anything.

**Tests.** `TestFixturesKeepEveryKindOfState/*/backup`, for versions 1 and 2, and
`test/reproductions/wrong/restore_of_earlier_version_reuses_snapshot_id.py`.

**Regression test.** `testRestoreOfVersion2ReusesNoSnapshotID` in `test/regressions`.
