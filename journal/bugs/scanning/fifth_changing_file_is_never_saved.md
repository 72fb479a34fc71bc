# The fifth large file that keeps changing is never saved

**Found by** a tester (a model), on 359f116d.

**Symptom.** Six files of 60 MiB are rewritten every 20 ms. Every protect saves four, records two as missing, and exits 5.

**Cause.** A stage keeps its captures in memory, up to `maxCapturedBytes`, 256 MiB. The next stage spends that on the same files.

**Fix.** The 256 MiB belong to the agent, and further captures go to an unlinked file in a state directory. Its key stays in memory, so that the disk keeps no content.
A stage reads at most 128 MiB at a time, and waits for that memory before it takes the lease, which blocks the writer.
Releasing each capture after its upload was rejected: the scan would wait for the uploads, which begin only after it.

**Cost.** The spools may take half of the disk's free space until their stages end. Beyond that a file is missing, as before. The 128 MiB are for each running scan.

**Tests.** `TestCapturesBeyondTheMemoryBudgetAreSpooled`.
