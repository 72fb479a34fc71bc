# A gateway does not start while one metadata disk hangs

**Found by** a check of the fix of
[hung_first_metadata_disk_blocks_key_holder](hung_first_metadata_disk_blocks_key_holder.md) (a model).

**Symptom.** With a FUSE mount that never answers over one metadata disk, the gateway of a site without key shares
exited with "read key shares: ... the disk does not respond", so no file was readable.

**Cause.** `statedir.Read` returned the error of the failed disk for every file that had never been written. Any I/O
error has that effect, also on the gateway's web certificate and S3 signing key.

**Fix.** A file counts as absent if exactly one directory is unreadable, and all other directories and spares are
mounted and lack it. Key shares are acknowledged only on two disks, so one failure cannot hide them. A second failure,
or a corrupt copy, is still an error.

**Tests.** `TestFileIsAbsentIfAllDirectoriesButOneLackIt`,
`test/reproductions/hang/hung_first_metadata_disk_blocks_start.py`.
