# A read is served before another site knows of its record

**Found by** a review of the fix of [audit_omits_reads_after_site_image](audit_omits_reads_after_site_image.md) (a model).

**How it showed.** In a package test with real connections. `ReportAppend` returned before any witness had the new size,
and also if no witness answered. A site that then returns from an image notices no loss, so `audit` exits 0 without
those reads. The timing was not reproduced on separate processes.

**Cause.** Only the first read after an idle second waited for an acknowledgement, and for at most a second. After a
start, one answer sufficed, even the "unimplemented" of a release that keeps no sizes.

**Fix.** Every record waits for another site's acknowledgement, and its read fails as unavailable without one. Reports
overlap and go to the nearest site, and to all sites five times a second. `audit` needs every site's sizes, and
"unimplemented" is no answer. A lease ("this process may have appended more") would have cost no round trip, but
every crash during reads would then count as a loss. It was not built.

**Cost.** One round trip to the nearest site for each authorization, and one more for each S3 request. With
three sites 100 ms apart on a busy machine, the median `cat` took 0.46, 0.55 and 0.58 s instead of 0.26, 0.26 and 0.32 s.
`audit` exits 4 while a restarted core has not reached every other core since its start.

**Still open.** A federation of one site has no witness, and a sole voter serves without one, as does any site before
version 3 is active. Nothing outside the image then differs from a history without the read. A witness saves its
sizes every second, and a gateway does not wait for sites that are down, so the loss of every witness of a report at
the same time also hides it.

**Tests.** `TestNoRecordTakesEffectBeforeAnotherSiteKnowsOfIt`, `TestSizesAreNotLoadedWithoutTheSiteThatMayHaveThem`.
`TestLimitAuditDetectsAnOldImageOnlyWithAnotherSite`
tests this limit of the [trust model](../../../docs/promises.md#rollbacks).
