# Below the metadata reserve, a `protect` cancelled a release, and `audit` exited 0 without it

**Found by.** An independent test of links, logs and S3 (a model).

**Symptom.** With both metadata disks of the owner's site below the reserve, `protect` of a released file exited 0.
The file was durable again, but the trail ended with `unprotect`.

**Cause.** `proposePage` wrote the audit record after the commit. When that write failed, the retry at another core
found the copy already kept, and recorded nothing.

**Fix.** The record precedes the proposal, as for `unprotect` and `prune`.

**Cost.** A `protect` that fails after its record is listed too, and one that is retried may list a path twice.

**Similar code.** `CommitStripe` and `LinkCopies` also recorded after their commits. Their retries recorded again, but the record was
missing if its write failed and the agent stopped before it retried. Both now record first, so a file that they refuse is listed too.

**Tests.** `TestProtectBelowTheMetadataReserveIsAudited` and
`test/reproductions/wrong/low_metadata_space_drops_protect_from_audit.py`.
