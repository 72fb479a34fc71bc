# A brief absence of a disk makes its store forget a failed correction

**Found by** an independent test of scans, fetches and stores (a model).

**Trigger.** a flipped bit is found while the store cannot write (a full disk). That disk is then absent for 12 s,
as for a resize, and writes work again.

**Expected.** the fragment is corrected, or the disk stays unconfirmed with a warning.

**Got.** the flip stays. `status` shows full margin and no warning, and after the promised failure the fetch exits
4.

**Runs.** 2 of 2 with a parity fragment (3 and 4 disks); 1 control passed. A flip in a data fragment of the only
stripe was found again (2 runs), probably by the cores' probes.

**Cause.** e7600e8 is incomplete. store/correction.go, `correctLockedStripe`, skips a fragment whose disk
fails `getWritable`, and returns nil. `tryCorrection` then calls `removeRetry`, which also drops `faultyDiskIDs`.
The returning disk is confirmed by its headers.

**Same mistake elsewhere.** a correction whose own write fails the disk (EIO, EROFS) at a store without a spare,
followed by a restart; a restart with a disk that is mounted late (neither run).

**Fix.** A correction ends only once every fragment that the manifest places has been verified. Known damage on an
absent or failed disk keeps its warning and its disk unconfirmed; an unverified fragment keeps a silent retry.

**Test.** `TestUncorrectedDamageGivesNoMarginAndSurvivesARestart`, which fails without the fix, and
`test/reproductions/loss/disk_absence_forgets_known_damage.py`.
