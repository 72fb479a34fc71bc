# `s3 credentials` retries an outdated gateway address until its timeout

**Found by** an independent test of the list of promises (a model).

**How it showed.** `s3 credentials` retried a gateway's old address until its timeout, although the new directory had
arrived.

**Cause.** The site's addresses were read once, before the retries.

**Fix.** Each round of retries reads them again.

**Test.** `TestExpiredProfileFindsAMovedGateway`.
