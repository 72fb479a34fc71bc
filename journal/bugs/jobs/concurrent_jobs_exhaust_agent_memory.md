# Concurrent jobs exhaust an agent's memory (open)

**Found by** a tester (a model), on 359f116d.

**Symptom.** One agent runs 24 detached protects of 256 MB behind a link of 100 Mbit/s. Its memory exceeds 2.5 GB, where the target is 1 GiB.

**Cause, inferred.** `startDueJobs` starts all due jobs, and each fills up to 450 MiB of its own buffers before its upload is admitted.

**Fix.** None has been attempted.

**Test.** `test/knownissues/hang/concurrent_jobs_exhaust_agent_memory.py`, which is expected to fail.
