# The restore of a backup of version 3 keeps a later profile (open)

**Found by** a tester (a model).

**Symptom.** A user gets another profile after the backup that precedes an upgrade, and before version 4 is active. After the restore of that backup the profile still reads the user's data, and `restore status` does not show it.

**Cause.** Only from version 4 on is a profile's generation the log index of its login. Before, it is the index of the user's last change, which lies within the restored history.

**Fix.** None is recorded.

**Test.** `test/knownissues/access/restore_of_upgrade_backup_keeps_later_profile.py`, which is expected to fail.
