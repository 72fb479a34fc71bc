# One cut link to a learner stops the deletion of fragments at the other sites

**Found by** an independent test of the core (a model).

**Trigger.** nine sites. Cut only the link between the `durability` leader and a learner that holds no fragment.
`unprotect` a file.

**Expected.** the stores, which are all up, delete it after the retention period, as they do if that learner is cut
off entirely.

**Got.** five or six of them keep their fragments for as long as the test ran (120 s and 75 s). All sites are `up`;
`status` does warn with `deletions_blocked`.

**Runs.** 2 of 2; 1 of 1 control passed.

**Cause.** `WaitFullAgreement` waited for every core that it heard, and the learner receives `durability` only from
the leader.

**Fix.** A core reports, with its hashes, the groups that have committed for 6 s under a leader that it does not
hear. It is then not waited for, like a core that is cut off entirely. Its hash is still compared at the index that
it has, and a majority of the voters must still agree.

**Not built.** Pulling `access` and `durability` from a follower would also bring the replica up to date, but
changes the replication protocol.

**Test.** `TestFullAgreementDoesNotWaitForACoreWithoutALinkToTheLeader`, and
`test/reproductions/hang/one_broken_link_stops_all_deletions.py`.
