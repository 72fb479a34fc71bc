# A second fetch at the site keeps a read at its slow origin

**Found by** an independent test (a model), with the script `second_fetch_keeps_read_at_slow_origin.py`. It was a regression of 13a742dd.

**Symptom.** Two simultaneous fetches of a saved file of 24 MB, whose origin sent 5 Mbit/s, took 80 s each on an idle link of 100 Mbit/s. With 359f116d they took 5 s.

**Cause.** A link that is slower than declared also looks idle. So a read below 32 MiB took every shared link for busy, however long its origin needed.
Every read did so while another one waited, although slow origins also cause a backlog.

**Fix.** A read counts as short only if its origin needs less than 10 s. The core also lets one read of an origin at a time compare it with the declared
link, for up to 10 s. If its fragments raise the measured rate, the other slow origins stand out against that. The two fetches take 6 to 8 s.
Twenty fetches of 3 MB from that origin take up to 15.3 s, and 11.5 s with 359f116d.

**Cost.** Behind a link that is slower than declared, those reads add fragments without a gain, and abort requests. With 24 fetches at each of five sites that declare
500 Mbit/s and have 50, a site sent 1.28 instead of 1.21 times the need, in 17.6 instead of 16.8 s. Each is one run on a busy machine.

**Test.** `TestIdleSharedLinkAddsFragmentsToASlowOrigin`, `TestReadsOfOriginsProbeTheLinkOneAtATime`.
