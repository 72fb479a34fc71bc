# Superseded key shares open existing copies

**Found by** a review of the manual's limits (a model).

**How it showed.** A seventh site joined, and the key was reshared with a threshold of 3. Two shares from before that
still opened a stripe.

**Cause.** A resharing keeps the private key, so that it rewrites no data. Only new stripes get a new key.

**Status: a limit of the trust model.** Whoever kept the old capsules can open them whatever the federation does. Protecting the present
fragments means encrypting every copy again, which was not tried.

**Test.** `TestLimitSupersededSharesOpenOnlyTheCopiesOfTheirKey`
tests this limit of the [trust model](../../../docs/promises.md#old-key-shares).
