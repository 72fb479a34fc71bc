# A file with a write lease was recorded as missing

**Found by.** An independent test of the clients (a model).

**How it showed.** `protect` failed with "resource temporarily unavailable" for a file that `cat` reads.

**Cause.** Files are opened with `O_NONBLOCK`, because of FIFOs, and such an open fails while a lease is being broken.

**Fix.** `OpenFile` repeats the open for up to 50 s.

**Cost.** A scan waits for the lease's holder, as other programs do.

**Test.** `TestScanWaitsForALeaseToBeReleased`.
