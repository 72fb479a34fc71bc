# An unmounted disk with an inaccessible mount point keeps its margin and is not rebuilt

**Found by** an independent test of suspected losses (a model).

**Trigger.** ordinary fault. A disk is lazily unmounted from a directory of mode 000; the script does so at five
sites.

**Expected.** the disks fail and are rebuilt on spares, as with accessible mount points.

**Got.** after 75 s there is no repair, 0 degraded stripes and full margin; only non-critical `disk_access_refused`
warnings. After the promised failure, `cat` exits 4 with "two unreadable cells".

**Runs.** 2 of 2; 1 of 1 control (mode 755) passed.

**Probable cause.** internal/server/store/disk.go:169-171 takes EACCES on the label to say nothing about the disk,
and so does `probeDisk`. Confirmed by the warning's text.

**Same mistake elsewhere.** same lines as `inaccessible_disk_blocks_whole_store`. P16's limit allows "a warning and
no repair" for a lack of permission; here the disk is gone and still gives margin.

**Status: open.** No fix has been tried yet. Suggested: compare the path's device and inode, which needs no
permission on it, with the disk's. Give no margin while the label is unreadable.

**Test.** `test/reproductions/loss/unmounted_disk_keeps_margin.py`, an expected failure.
