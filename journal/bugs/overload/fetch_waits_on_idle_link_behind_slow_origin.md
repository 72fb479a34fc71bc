# A fetch waits on an idle link, behind fetches from a slow origin

**Found by** an independent test (a model), with the script `fetch_waits_on_idle_link_behind_slow_origin.py`. It was a regression of the [admission](../../decisions/download-admission.md).

**Symptom.** Beside 50 fetches from an origin with 20 Mbit/s, each fetch of 10 MiB from a fast origin took 5 to 11 s, on a link that was 98% idle. 359f116d took 0.3 s.

**Cause.** Equally slow downloads filled the window, so the fetch waited for the next probe. Its sources then started at the rate of the slow ones.

**Fix.** On an idle link, the downloads from one site take at most a third of the window from those of other sites, and the first download from a site needs no slot. That alone gave 2.2 to 4.5 s.
The downloads of a dominant origin then also do not divide the starting rate of the others, which gives 0.3 to 0.9 s.

**Cost.** Behind a link that is slower than declared, each source site can have one download beyond the window.

**Limit.** Beside three or more slow origins with equal numbers of downloads, none is dominant. A fetch from another origin does not wait, but starts at a low rate.

**Test.** `TestSlowSourcesLeaveAnIdleLinkToOtherSources`, `TestDominantOriginExplainsAnIdleLink`.
