# A large file that its writer closes briefly is saved unstable

**Found by** an independent test (a model), with the script `large_file_between_writers_is_saved_unstable.py`.

**Symptom.** A writer rewrote 32 MiB in 1.7 s and closed the file for 5 ms. 6 of 8 protects exited with code 5, and their copies mixed versions.

**Cause.** To [shorten the lease](protect_makes_nonblocking_open_fail.md), the capture released its first lease and read ahead. It then needed a second close
within the same 2 s.

**Fix.** It reads ahead before the wait, and uses the first lease. All 8 protects are stable. While it waits, it gives its buffer up as soon as another capture needs
the memory, since files that stay open would otherwise wait two at a time.

**Cost.** A local file of over 4 MiB that gets no lease is read once more. A capture that has given its buffer up takes the page faults under its lease.

**Tests.** `TestCaptureOfALargeFileNeedsOnlyOneCloseOfItsWriter`, `TestCaptureThatWaitsForItsWriterYieldsItsMemory`.
