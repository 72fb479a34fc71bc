# Two unmounted metadata disks leave the site's authority on the system disk

**Found by** an independent test of the fixes (a model).

**How it showed.** Both metadata disks were unmounted for seconds under a running gateway. After the remount, the system
disk alone gave an administrator's profile.

**Cause.** An empty mount point looks like a replaced disk, so each got a share of a new sealing key, and the mounts then
hid both shares. A metadata disk that shares its device with a fragment disk likewise gave that device two shares.

**Fix.** A device gets at most one share of a key, unless `allow_shared_device` is set, and a key with two shares on one
device is replaced. A spare has precedence, so that the spares still open the files after both state directories are erased.

**Cost.** The three or four working disks that sealing needs are now counted by device. A node with fewer keeps whole
copies, and writes those to an empty mount point too, if it may.

**Tests.** `TestOneDeviceGetsOneShare`, which fails without the fix, and
`test/reproductions/access/unmounted_disks_leave_secrets_on_system_disk.py`. The tester's script renamed directories of one
file system, which only `allow_shared_device` permits; this one mounts a file system for each disk.
