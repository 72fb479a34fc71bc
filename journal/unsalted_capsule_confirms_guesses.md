# A capsule of record format 1 confirms guesses

**Found by** a review of the manual's limits (a model).

**How it showed.** With a record's capsule and the public key, exactly the right one of 256 guessed hashes verified.

**Cause.** A capsule is publicly verifiable against its label, which has the path and the hash, and in format 1 no
[salt](label-salt.md). That format is still written for content whose blob is in an unrelated region.

**Status: open.** Released records cannot change. New ones would need a third record format, or one blob for each
region, and neither was tried.

**Test.** `TestCapsuleConfirmsNoGuess`, an expected failure.
