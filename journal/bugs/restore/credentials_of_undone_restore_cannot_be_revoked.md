# Profiles that were issued during a mistaken restore cannot be revoked

**Found by** an independent test of the operator's tools (a model).

**Symptom.** After the restore was undone, `user revoke-credentials` and `--revoke-others` exited 0, and both profiles
kept working.

**Cause.** A generation is a log index, and those of the undone history exceed that of every real revocation.

**Fix.** Servers treat a generation of a later history than their directory's as 0. `Apply` is unchanged.

**Cost.** Until a server has the directory of a real restore, it refuses the later profiles of a name that was ever
revoked.

A further restore [revived such profiles](restore_revives_credentials_of_undone_restore.md), which is fixed too.

**Tests.** `TestRevocationCoversTheGenerationsOfAnUndoneRestore`, `TestSiteReturnsFromAMistakenRestore`,
`test/reproductions/access/credentials_of_undone_restore_cannot_be_revoked.py`.
