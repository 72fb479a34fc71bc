# A `--link-mbit` that is too low caps simultaneous protects

**Found by** a tester (a model), in a review of [paced uploads](../../decisions/paced-uploads.md). No release had it.

**How it showed.** Sixteen owners saved 2 MB each over 100 Mbit/s in 5.5 s, and in 46 s when the site declared 10 Mbit/s.

**Cause.** The core divided the declared rate among the waiting uploads, and a paced upload cannot measure a higher one.

**Fix.** The core measures what ended uploads have delivered, and [probes](../../decisions/paced-uploads.md#a-link-that-is-faster-than-declared) during a long backlog.
Above 110% of the declared rate it stops delaying uploads, also the running ones. The tester's script, with twelve jobs of 3 MB, now takes 7.5 s.
Sixteen jobs of 4 MB with 1 Mbit/s declared took 48 s on a loaded machine and 14 s in a second run, against 86 s on 359f116d. The cause of the 48 s was not found.

**Tests.** `TestLowDeclaredRateDoesNotCapPacedUploads`, `TestProbeFindsLinkThatBecameFasterDuringBacklog`, `TestFewUploadsProbeCorrectlyDeclaredLink`, `TestPacedUploadTakesTheRateOfItsRenewal`.
The model in two earlier tests had a link without a limit, which a probe detects. It now has the declared rate, and their bounds are unchanged.

**Cost.** A correctly declared link is full for 3 s in each 36 s of a backlog. A link that is less than about 1.5 times faster than declared may stay undetected.
