# `archive -0` printed files whose ACL and attributes no copy keeps

**Found by.** An independent test, with the script `archive_permits_deletion_of_acl_and_attributes.py`.

**Symptom.** `xargs rm` destroyed them, and a user whom the ACL had denied could read the fetched file.

**Cause.** They were only a warning.

**Fix.** They are a failure of that entry alone, unless `--accept-loss attributes`.

**Test.** `TestArchiveFailsForEachLossThatIsNotAccepted`.
