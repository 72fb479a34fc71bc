# A faulty writer gets "Saved" for a copy that cannot be read

**Found by** a review of the commit's checks (a model).

**How it would show.** An agent that encrypts with another seed than that of its pack capsule, or writes a bad file
capsule, still commits its stripe. It takes a faulty binary or machine, so unchanged programs cannot show it.

**Cause.** A core verifies that the pack capsule is well formed for its stripe. It has neither the seed nor the fragments.

**Fix.** The check needs the seed, which opens the plaintext, so only the writer may make it. `protect/verify.go` opens
each segment just after it is sealed, also for a resent group, with keys derived again from the seed. It verifies blocks
and pages against the file's hash, and each new entry's key and address. Each capsule must pass the holders' check and
yield its secret. That uses the library's multiplication instead of the cached table of the federation key: a damaged
table gives capsules that holders and cores accept and nobody can open. The commit checks the pack capsule and the salts.

**Same mistake elsewhere.** A compaction trusted its retained bytes, its masked keys and the records of format 1 that it
seals again, and global parity was computed once. All are now checked. Regeneration is compared with the manifest's hashes.

**Rejected.** Reading the stripe back from the stores doubles the traffic between sites, and needs reads of uncommitted
stripes. A second local pass reads every file twice, and fails a stripe whose file changes after it was sent.

**Cost.** `BenchmarkEncode` (format 1) on four cores of a loaded machine, three alternating runs, in MB/s:

| Files | Before | After |
|---|---|---|
| One of 256 MiB | 2,296, 2,244, 1,868 | 897, 1,318, 1,372 |
| 8,192 of 13.5 kB | 375, 317, 311 | 105, 111, 133 |

**Changes after the check.** A byte could still change between its verification and its parity, and so could a reused entry. Each
segment now gets a CRC32C before it is verified. Those CRCs, the zero padding and the parity are checked after every stream has
hashed the batch, and the commit waits for that. An earlier change fails the verification, and a later one the store's hash. A
reused entry carries a checksum from a second decryption of its page, or a second derivation for a resumed part.

CPU seconds of `BenchmarkEncode`, setup included, in three alternating runs on four cores. The machine was too loaded for rates.

| Files | Before | After |
|---|---|---|
| One of 256 MiB, 20 times | 12.2, 12.2, 11.8 | 13.4, 13.2, 12.5 |
| 8,192 of 13.5 kB, 3 times | 10.1, 9.8, 10.0 | 10.3, 10.2, 10.0 |

That is 8% more for large files, or 0.18 s per GB, and 2% for small ones.

**Limit.** A machine cannot vouch for itself: a processor or binary whose check has its writer's defect passes, and so does a
change of the commit's message in memory. Only a read on another machine excludes these: `fetch --source durable`.

**Tests.** `TestStripeWithAWrongBlockIsNotCommitted` and `TestPayloadWithAWrongKeyIsNotSent` fail without the fix. Also
`TestCompactionDetectsChangedBytesAndKeys` and `TestWriterDetectsACapsuleThatNoReaderCanOpen`.
`TestOnlyTheCapsuleOfAStripesSeedIsAccepted` was an expected failure that asked a core for this check; it now asks the writer.
`TestByteThatChangesBetweenItsVerificationAndItsHashIsDetected`, `TestStripeWithAChangedByteIsNotCommitted` and
`TestPageWithAChangedReusedEntryIsNotCommitted` cover the later changes.
