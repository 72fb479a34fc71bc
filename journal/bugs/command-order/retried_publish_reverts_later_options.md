# The retry of a `publish` reverts the options of a later one

**Found by** an independent test of the core (a model).

**How it showed.** `publish --remove-exclude F` lost its connection after the registration, and `publish --exclude F`
exited 0. The first client retried, and F was served. A retried `--region` widened a confirmed region in the same way.

**Cause.** Another publish made the retry stale, which its client overcomes, but was not its opposite.

**Fix.** The agent states whether a registration changes the options. If so, a later publish is its opposite. The order
is also checked before a change of the region, which precedes the registration.

**Cost.** Such a retry exits 1. A `publish` that changes the region takes one more commit.

**Tests.** `TestRetryAfterALostReplyDoesNotUndoTheOppositeCommand`,
`test/reproductions/access/retried_publish_reverts_later_options.py`. Only the script, with `--region`, covers the
region.
