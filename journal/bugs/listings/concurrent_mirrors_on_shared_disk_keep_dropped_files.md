# Two machines refreshed one mirror at once

Found by an independent test, `concurrent_mirrors_on_shared_disk_keep_dropped_files.py`. Both runs overwrote each other's records,
and later ones kept dropped files.

**Cause.** The lock was on a directory, which a network file system locks only locally.

**Fix.** A regular file is locked too, also on Windows. Without locks, a run creates a marker exclusively.

**Cost.** On a file system without locks, the marker of a killed run must be removed by hand. The error names it.

**Test.** `TestMirrorRespectsALockThatAnotherMachineHolds`, `TestRunMarkerAdmitsOneRun`.
