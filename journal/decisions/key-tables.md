# Keys for ranges of small files

**Problem.** A stripe's seed opens only for a reader of every record. After 1% of 200,000 files had changed, a project's
reader needed one threshold decryption for each file: 120 s of the gateways' CPU time, against 0.2 s with seeds.

| Option | Gain | Why not |
|---|---|---|
| Cheaper partials: the reader sends the commitments, and holders verify in batches | 503 to about 440 µs for each file at a threshold of 3 (calculated) | The multiplication by the share and the combination remain |
| Record keys from a tree under the seed, with capsules for its nodes in the manifest | 6 times | 23 incompressible bytes for each file in the log, on top of 58, sent to every replica. Clients and agents of 6960906 would derive wrong keys from a seed |
| The same tree, with the capsules in the payload | 6 times | The same incompatibility. A reader does not know a record's index, and a tree over offsets is uneven for mixed sizes |
| A capsule's randomness from its range's key | No table of keys | A moved record has only R, so regeneration could not rebuild its capsule |
| **A table at the end of the payload that repeats the root keys** | 6 times | Chosen |

The table costs 61 bytes for each small file instead of 23, but they are stored once and never enter the log. No existing
derivation changes. An old reader ignores the table, an old agent regenerates it by decoding, and every failure falls
back to the records' own capsules. A range's key yields only root keys, so the rule for it is that of its files, checked by
the same function, and the audit log still names each file.

`Apply` infers the table from the payload that follows the last record, so no command changed. Stripes with fewer than
64 small records get none. A compaction leaves it out if the target fits only without it: otherwise a full federation
could no longer erase a file from a stripe of version 3.

**Result**, for 200,000 files with every hundredth replaced: the gateways take 19 s of CPU time instead of 120 on the
loaded machine, and 22 instead of 150 on an idle one. The writer makes a seventh more capsules: 35 s instead of 29.

**Wrong guess.** The wall time did not follow on 32 idle cores: 8.9 s against 11.4 s. The old cost spread over all cores there.
The new runs also came after the deletion of 400,000 files on the same ext4, which slows the creation of files, so that
figure needs another measurement. On the loaded machine it was 8.8 s against 26 s, in one run each.
