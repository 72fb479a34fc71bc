# The upgrade lets a manager share files with guests

**Found by** an independent test, with the script `upgrade_lets_manager_share_files_with_guests.py`.

**Symptom.** After an upgrade from 6960906, a manager published the owner's files at a URL without an account.

**Cause.** The owner's default covered managers who were appointed before guests existed.

**Fix.** The [rule for transfers](../projects-and-snapshots/transfer_to_contributor_permits_guests.md) also excludes every project of an earlier version.
Forbidding guests at each site was rejected: an administrator's `guest allow` would again decide for the owners.

**Cost.** Projects of version 4 need `guest allow` too, since the state does not tell them from older ones. Existing guests stay.

**Test.** `TestUpgradePermitsNoGuestOfAManager`.
