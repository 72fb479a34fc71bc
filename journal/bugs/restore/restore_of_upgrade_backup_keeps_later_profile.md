# The restore of a backup of version 3 keeps a later profile

**Found by** an independent test (a model), with the script `restore_of_upgrade_backup_keeps_later_profile.py`, which still fails.

**Symptom.** An existing user got a second profile between the backup and the activation of version 4. After the restore it still read their data.

**Cause.** Before version 4, a login does not change the generation of a user's credentials, and the state keeps no list of their keys.
Both profiles name the same principal.

**Open.** These options were found by reading, and none was built:

| Option | Objection |
|---|---|
| Refuse the certificates that were issued between the backup and the restore | A renewal looks like a login, so it also ends each profile that was renewed meanwhile, which is all of them after 30 days. It misses S3 keys and sessions, which name only the principal, and backdated certificates |
| End all users' credentials after the restore of a state before version 4 | It is complete, but every user then needs a token, and every agent a new enrollment |

`user revoke-credentials` ends both profiles.
