# Undoing a restore misses some revocations, and invents one

**Found by** a tester (a model) of [the first fix](undone_restore_revives_revoked_access.md).

| Symptom | Cause | Fix |
|---|---|---|
| The valid profile of a user whom the undone history added again was revoked | A creation after a restore revokes the name, and the state did not tell it from a command | Version 5 stores the index and the time of the last creation, revocation, `user disable` or `enable`, and guest policy of each subject |
| A site's `guest forbid` was lost | The policy had no index | The same record |
| The revocations of a site whose core had not followed were lost | Each core saved only its own site's, because nothing showed that another core had repeated one | Every core saves all, and skips a subject whose record is later in the surviving history |
| The `revoke` of a manager whom only the undone history had appointed was lost | It was repeated as that user, and rejected | It is repeated as the owner, if the name has the same ID or owner in both histories |
| Narrowed grants were lost | Only revocations were saved | The last grant of the undone history bounds the role, the expiry and the snapshots of the surviving one |

**Decisions.** Repeating only a grant that was narrower than its predecessor was not built: the backup may lack the wider grant. A narrowing in the
surviving history supersedes no revocation, since a core whose replica lagged may have repeated just the narrowing. The revocation of a node is
skipped under another authority, which may use the name again.

**Cost.** One key of about 50 bytes for each such subject; the digests of version 5 changed. `audit` names the owner for a repetition whose user has
no right to it. A grant that was repeated in the undone history with fewer rights keeps only those, and one of a disabled user is revoked instead.
The changes that version 4 applied in the undone history have no record, and are treated as before. A surviving history of version 4 has none either,
so each reset core repeats a revocation of credentials once.

**Tests.** `TestUndoneRestoreKeepsTheProfileOfAUserWhoWasAddedAgain`, `TestUndoneRestoreKeepsTheRevocationsOfNewManagersAndOtherSites` and
`TestUndoneRestoreKeepsItsNarrowedGrants` each failed without the fix. The tester's script holds unchanged, and they replace it.
