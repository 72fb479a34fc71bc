# A restore takes the stale replica of a site that was away for current

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A site was stopped during `site away`. After the loss of the majority it restored its own replica without
a flag, which discarded a later copy and a later removal that three stopped cores still had.

**Cause.** A replica counted as current if it had the newest directory, which does not change when such a site stops.

**Fix.** Gateways report the indexes of the last commands that they have seen, and a current replica must have them. Since
they forget those at a restart, the replica of a site that was not up also needs such a report from a site that was.

**Cost.** Any command that commits after the restoring core has stopped causes a refusal until a core that has it runs.

**Failed attempt.** Comparing applied indexes refused replicas that lacked only the empty entry of an election.

**Tests.** `TestReplicaThatMayLackAnEntryIsNotCurrent`, `test/reproductions/loss/restore_takes_away_site_for_current.py`.

**Since version 4**, `TestReplicaOfASiteThatWasAwayIsRefused` replaces the script.
