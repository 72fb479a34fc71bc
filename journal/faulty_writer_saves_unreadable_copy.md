# A faulty writer gets "Saved" for a copy that cannot be read

**Found by** a review of the commit's checks (a model).

**How it would show.** An agent that encrypts with another seed than that of its pack capsule, or writes a bad file
capsule, still commits its stripe. It takes a faulty binary or machine, so unchanged programs cannot show it.

**Cause.** A core verifies that the pack capsule is well formed for its stripe. It has neither the seed nor the fragments.

**Status: open.** No fix was tried. The check needs the seed, which opens the plaintext, so no site may make it. The owner
can: `fetch --source durable` reads the copy through the key holders.

**Test.** `TestOnlyTheCapsuleOfAStripesSeedIsAccepted`, an expected failure.
