# The tests of open writers depend on the scheduler

**Found by** a run of CI at a load average of 500, in which `TestCaptureOfAMappedFileOnOverlayfsIsUnstable` failed once.

**Cause** (by reading). The test's writer was a goroutine that might not run during the 20 ms between the capture's two reads. The file then was stable, and the scan was right.
Eight other tests needed a write within 0.5 to 5 s, or a scan within 5 s.

**Fix.** They run in virtual time, so a scan's wait cannot end before a write that is due within it. The kernel sets the ctime, so virtual time stops before each write until the kernel's clock has ticked.

**Strictness.** The assertions are unchanged. Each of five mutations of the scan fails at least one of the tests: no second read on an overlay, no wait for a writer, a quiet period from the ctime,
no shared writeback, and no exception for a file that is created during the scan. They passed 30 times at a load average of about 500.
