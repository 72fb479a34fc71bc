# The fifth large file that keeps changing is never saved (open)

**Found by** a tester (a model), on 359f116d.

**Symptom.** Six files of 60 MiB are rewritten every 20 ms. Every protect saves four, records two as missing, and exits 5.

**Cause.** A stage keeps its captures in memory, up to `maxCapturedBytes`, 256 MiB. The next stage spends that on the same files.

**Fix.** None has been attempted.

**Test.** `test/knownissues/hang/fifth_changing_file_is_never_saved.py`, which is expected to fail.
