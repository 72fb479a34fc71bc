# The audit omits that a group's deletion ended its grant

**Found by** an independent test (a model): `audit_omits_end_of_deleted_groups_grant.py`.

**How it showed.** The last record of the project still gave `group:lab` access.

**Cause.** A deletion leaves the grants void and writes to no history, because any number of names can have granted to the group.

**Fix.** From federation version 5 on, it is stored once, under the group's name and log index. The audit of a name adds the first deletion after
each grant that was still in effect, as `delete-group`. Earlier deletions have left no time, and stay unlisted.

**Cost.** One key for each deletion, and a rule of version 5.

**Test.** `TestDeletionOfAGroupEndsItsGrantInTheAudit`.
