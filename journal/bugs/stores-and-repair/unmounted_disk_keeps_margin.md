# An unmounted disk with an inaccessible mount point keeps its margin and is not rebuilt

**Found by** an independent test of suspected losses (a model).

**Trigger.** ordinary fault. A disk is lazily unmounted from a directory of mode 000; the script does so at five
sites.

**Expected.** the disks fail and are rebuilt on spares, as with accessible mount points.

**Got.** after 75 s there is no repair, 0 degraded stripes and full margin; only non-critical `disk_access_refused`
warnings. After the promised failure, `cat` exits 4 with "two unreadable cells".

**Runs.** 2 of 2; 1 of 1 control (mode 755) passed.

**Cause.** internal/server/store/disk.go:169-171 takes EACCES on the label to say nothing about the disk,
and so does `probeDisk`. Confirmed by the warning's text.

**Same mistake elsewhere.** same lines as `inaccessible_disk_blocks_whole_store`. The manual allows "a warning and
no repair" for a lack of permission; here the disk is gone and still gives margin.

**Fix.** A label that may not be read fails the disk; only a lack of space, memory or descriptors still says nothing
about it. Comparing device numbers was not needed, since an inaccessible disk serves no fragment either. Two
siblings kept their margin too: an inaccessible directory of fragments now fails the probe, and one unreadable file
makes its disk unconfirmed.

**Test.** `TestInaccessibleDiskFailsUntilItIsAccessible` or `TestFragmentThatMayNotBeReadGivesNoMargin`, which fails
without the fix, and `test/reproductions/loss/unmounted_disk_keeps_margin.py`.
