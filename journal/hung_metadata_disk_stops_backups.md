# One hung metadata disk stops a core's backups

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault. `backup_interval = "3s"`; a FUSE mount that never answers covers one metadata disk.

**Expected.** backups continue on the other disk, as with a disk that returns errors.

**Got.** none in 20 intervals. The site is up, and `backup_overdue` gives no cause.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/server/core/backup/archive.go:50 calls `os.ReadDir` on every disk without `diskguard`,
from schedule.go:111. Inferred.

**Same mistake elsewhere.** archive.go:108-132; see also hung_metadata_disk_blocks_every_read and
hung_first_metadata_disk_blocks_key_holder.

**Status: open.** No fix has been tried yet. Suggested: possible. Run each disk's listing and write through
`diskguard`, and continue with the next disk on `ErrHung`.

**Test.** `test/reproductions/hang/hung_metadata_disk_stops_backups.py`, an expected failure.
