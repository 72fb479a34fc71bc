# One failed metadata disk stops a gateway that has an unmounted spare

**Found by** an independent test of disks (a model).

**How it showed.** A fragment disk was removed without `--config`, and unmounted. When a metadata disk later failed, a
gateway without a key share no longer started, and `site replace-authority` failed, although four disks worked.

**Cause.** A file that was never written counted as absent only if every configured spare was mounted. Otherwise the
read returned the error of the failed disk.

**Fix.** Spares without state are ignored. The other state directories must still be present, and each gets every write.
One that missed a write is trusted, as it already was for a file of which it has an older copy.
An independent test of that fix (a model) found the same with a failed spare, which is now ignored if two directories work.

**Tests.** `TestEmptyMountPointOfASpareHidesNoFile`, `TestFailedSpareHidesNoFileThatTwoDirectoriesLack`, and in
`test/reproductions/hang`, `failed_disk_and_empty_spare_block_gateway.py` and `failed_disk_and_failed_spare_block_gateway.py`.
