# An expired grant discards a partial file

**Found by** an independent test (a model): `expired_grant_discards_partial_file`. After the renewal, the fetch transferred all 300 MiB again.

**Cause.** `failFile` deleted the partial file after a refusal, although its blocks were verified and the reader keeps complete files anyway.

**Fix.** A refusal keeps it. A later fetch resumes it, or removes it once it is stale.

**Test.** `TestFetchResumesAfterAccessReturns`.
