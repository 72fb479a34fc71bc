# The metadata reveals a guessable file

**Found by** a review of the manual's limits (a model).

**How it showed.** Another site's administrator hashed 100 possible contents of a file, and found the right one in a
`core backup`.

**Cause.** Every replica has the unkeyed BLAKE3 hash of every file.

**Status: a limit of the trust model.** Manifests for `b3sum` and the verification of reads need those hashes. Keyed hashes would
change the index, the grants and every stored label, and were not tried.

**Test.** `TestLimitBackupConfirmsAGuessOfAWholeFile`
tests this limit of the [trust model](../../../docs/promises.md#guessable-files).
