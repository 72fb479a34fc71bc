# The audit log uses another federation's disk

**Found by** an independent test, with the script `audit_uses_disk_of_another_federation.py`.

**Symptom.** A core copied its records to a foreign disk at a metadata path, and listed that disk's records as its own.

**Cause.** Only the Raft mirror and the state files checked a disk's owner.

**Fix.** `mirrorlog.Log.WithOwnerCheck` precedes each listing, new file, copy and append by path, in the audit log and the S3 version log.

**Cost.** One `stat` for each disk and operation. The owner is read again after 1 s, or when the directory's inode or mtime changes.

**Test.** `TestDiskOfAnotherOwnerIsNeitherReadNorWritten`.
