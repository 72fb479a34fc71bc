# One slow disk blocks `protect` without end

**Found by** an independent test of the fixes (a model). It was a regression of
[the probe before a commit](duplicate_reuses_unreported_failed_disk.md).

**How it showed.** Each probe of one disk took 24 s, so the disk was slow but never failed. A `protect` of a file with a
fragment on it had not returned after 150 s.

**Cause.** Each attempt required a probe that began after its request, and gave up after 20 s.

**Fix.** A store no longer waits for the probe of a slow disk, which it probes continuously anyway. It still answers with
that disk's present state. Omitting slow disks at the core was rejected, because that would hide a failure that the store
knows and the log lacks. With this change alone the script took 150 s, since of consecutive requested probes only every
second one counted towards the three that make a disk slow. Now each probe of over 10 s counts, and it took 79 s.

That answer hid a failure that the store had not detected yet. So the check now reads a slow disk's label itself, and waits up to 2 s for a new probe.
Treating a slow disk as failed for a save would be exact, but each `protect` would upload all of its files again whenever load makes a disk slow.

**Cost.** Until the third slow probe, a save that uses the disk still waits, and may time out. Afterwards each check takes up to 2 s.

**Remainder.** A save misses a slow disk that hangs, or whose probe takes longer to fail. Only waiting tells a hung disk from a slow one.

**Tests.** `TestDiskCheckDoesNotWaitForASlowDisk`, `TestDiskCheckNoticesTheFailureOfASlowDisk` and `hang/slow_disk_blocks_protect.py`.
