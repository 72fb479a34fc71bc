# A request body of the wrong size is reported as a closed connection

**Found by** CI: `TestBulkErrors` failed 19 of 960 repetitions under the race detector.

**Cause.** net/http closes the connection when a body differs from its `ContentLength`. Its read loop then fails too, and
`RoundTrip` returns whichever error comes first. Both became `Unavailable`, which callers retry.

**Fix.** `DoBulk` compares the sizes itself: before it sends a body that is in memory, and at the end of a streamed one. The
error is `Invalid`. **Test.** `TestBulkErrors`, whose new check of the error code fails in every run without the fix.
