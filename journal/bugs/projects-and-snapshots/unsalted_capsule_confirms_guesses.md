# A capsule of record format 1 confirms guesses

**Found by** a review of the manual's limits (a model).

**How it showed.** With a record's capsule and the public key, exactly the right one of 256 guessed hashes verified.

**Cause.** A capsule is publicly verifiable against its label, which has the path and the hash, and in format 1 no
[salt](../../decisions/label-salt.md). That format is still written for content whose blob is in an unrelated region.

**Fix.** From federation version 4 on, an agent gives each extent a random salt, in a protect and in a compaction. The items and the
copy store it, so it reaches exactly those who already get the hash, and regeneration needs no change. The record's key does not depend
on it, so a client of 6960906 that has the stripe's seed still reads the file. Without the seed it is told to upgrade.

`compact` seals the stripes with several unsalted records again. That is not automatic, since it rewrites everything that version 1 stored.

| Other option | Why not |
|---|---|
| Stop writing format 1 with federation version 1 | A wrong guess: unrelated regions and compaction still write it |
| One blob for each region | It changes the key of every blob |
| Derive the salt from the seed, as for blobs | The switch and a restore would still have to carry it from the items to the copy |

**Tests.** `TestCapsuleConfirmsNoGuessWithoutItsSalt`, `TestCompactionSaltsTheLabelsOfVersion1`.
