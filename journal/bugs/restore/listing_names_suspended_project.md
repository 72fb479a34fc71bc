# A bare `ls` names a suspended project to its grantees

**Found by** an independent test (a model).

**Trigger.** A restore revives a revoked grant, and that user runs `ls`.

**Cause.** The request names nothing, so the suspension check passes it.

**Fix.** `ListNames` gives a suspended name only to its owner.

**Tests.** `TestSuspendedProjectIsListedOnlyToItsOwner`.
