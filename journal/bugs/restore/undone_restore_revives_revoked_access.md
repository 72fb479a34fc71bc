# Undoing a mistaken restore revives revoked grants and credentials

**Found by** an independent test of the operator's tools (a model).

**Symptom.** `revoke` and `user revoke-credentials` exited 0 in a restored history. After the documented undoing, the revoked
profile read the file again, without a suspension or a warning.

**Cause.** The undoing resets every replica that has those entries, and the surviving history never saw a restore.

| Option | Result |
|---|---|
| Suspend the surviving history | Not built. One site that restores alone and returns would stop every owner |
| Read the reset replicas when the core starts | Not built. An administrator may have deleted them by then |
| **`core reset` saves the revocations, and the core repeats them** | Chosen. They are ordinary commands of their original users, so `Apply` is unchanged |

**Fix.** Every reset core repeats the revocations of grants, members and guests, and `guest forbid`, unless the surviving history
has a later record for them. A deleted project or group loses its grants. Each core repeats its own site's `user disable` and
revocations of credentials once.

**Cost.** A reset after a restore reads the `access` group. A user who was added again in the undone history must log in again,
because that also revokes the name. A grant that was revoked and given again there stays revoked.

**Open.** Access is back from the surviving majority's return until a reset core has caught up; nobody else has the entries.
Removals from projects and unpublications were [added later](undone_restore_returns_removed_files.md).

**Test.** `TestUndoneRestoreKeepsItsRevocations`.

**What a tester (a model) then found.** The fix misses a site's `guest forbid`, a `revoke` by a manager whom only the undone history appointed, and the revocations of a
site whose own core did not follow the restore. It also takes the creation of a user for a revocation, which ends her valid profile; that is new, and less harmful than
the revived access. All four are [fixed](undone_restore_misses_or_invents_revocations.md), with the narrowed grants.
