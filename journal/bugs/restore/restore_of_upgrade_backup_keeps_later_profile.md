# The restore of a backup of version 3 keeps a later profile

**Found by** an independent test (a model).

**Symptom.** A profile that an existing user got between the backup and the activation of version 4 read data after the restore.

**Cause.** Before version 4, every login of a user has the same generation, which lies within the restored range.

**Fix.** The restore of such a state records its time and that of the restore. Every node refuses a user's certificate that was
issued between them, and a gateway does not renew it. The last 256 logins whose tokens the state has are exempt. S3 keys have no
time of issue, so all earlier ones end.

**Failed attempt.** The time alone did not suffice. A certificate has whole seconds, and
`TestBackupOfEachReleaseIsRestoredWithUnconfirmedDisks` lost a profile from just before its backup. Ending every profile was not
built, since no owner could then confirm without a new token.

**Cost.** After such a restore, users need new S3 keys. One whose profile was renewed since the backup, and is not exempt, logs in
again. The rule trusts the gateway's clock.

**A remainder.** A tester (a model) showed that a console session of the later profile stayed for the rest of its 12 hours: a session keeps
only its principal. When a gateway first sees such a restore, it now deletes the links and sessions of users whose principal has no history.
Comparing a session's start with the restore's time was not built, since the gateway accepts the profile until it learns of the restore.
Those users open the console again. The tester's script holds, and the first test below, which fails without the change, replaces it.

**Test.** `TestRestoreOfVersion3EndsALaterLoginOfAnExistingUser`, `TestRestoreOfVersion3EndsTheProfilesThatWereIssuedAfterItsState`.
