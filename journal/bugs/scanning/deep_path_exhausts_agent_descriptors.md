# A deep path exhausts an agent's descriptors (open)

**Found by** a tester (a model), on 359f116d.

**Symptom.** `publish` of 8,192 files below 1,000 nested directories exits 1 with "too many open files". An equally long path of 20 components works.

**Cause.** For a path of 4,096 bytes or more, `openByComponent` keeps every ancestor open until it returns, and each worker of the scan does so.

**Fix.** None has been attempted.

**Test.** `test/knownissues/hang/deep_path_exhausts_agent_descriptors.py`, which is expected to fail.
