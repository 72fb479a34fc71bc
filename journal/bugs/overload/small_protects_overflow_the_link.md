# Many small protects overflow their site's link

**Found by** a run of the main job with 2,016 simultaneous owners on 14 machines (a model).

**How it showed.** The protects took 90 s where the links allow 37, sent 1.73 times the needed bytes, and held 20,300 connections at a site. A `cat` of 4 KiB took up to 57 s.

**Cause.** Stripes of up to 4 MiB needed no admission, every job connected to all stores before it waited, and simultaneous reservations all chose the same ten sites.

**Fix.** [Paced admission](../../decisions/paced-uploads.md).

**Tests.** `TestPacedUploadsFillTheLinkWhileOthersWaitForTheirStores`, `TestSmallStripeFollowsTheRateFromItsCore`, `TestOnlyAFewAgentsPreconnectAtATime`,
`TestSmallStripesFromOneViewUseAllDownlinks`.

**Cost.** One call to the site's core for each stripe above 64 KiB. In a busy site, a silent store counts as failed after 9 s instead of 3.
