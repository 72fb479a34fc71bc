# An expiring manager of a group appoints a permanent manager

**Found by** an independent test, with the script `expiring_group_manager_appoints_permanent_manager.py`.

**Symptom.** A visitor added a permanent member to a group that manages a project, and that member made the visitor a permanent manager.

**Cause.** The limit applied only to a grant whose own role is manager.

**Fix.** From version 5, it also applies to each member of a group with a manager's grant that outlasts the visitor.

**Test.** `TestExpiringManagerOfAManagingGroupAddsNoLongerMember`.
