# Transferring a group away and back revives its owner's job

**Found by** reading, and then run.

**Cause.** A manager's job needs a role that began before it. A group's owner has no membership record, so the role counted from the
grant to the group.

**Fix.** The group stores since when its owner has been its owner or a member without interruption.
**Test.** `TestScheduleOfAGroupOwnerEndsWithTheTransferOfTheGroup`.
