# The first upgraded gateway refuses S3 ranges while a site is down

**Found by** an independent test of the fixes of reads and connections (a model).

**How it showed.** It answered each range without a validator with 412, also for an unchanged object (2 of 2 runs).

**Cause, from reading.** Since c251330 a gateway of cbb6760 is no witness of the log, so the upgraded one waits for the
site that is down.

**Status: open.** It is a regression from 8986a49. Counting the answer of an earlier release as a witness's made the
script hold, but was not kept: the silent site may be the only other upgraded one, and an old image could then mix
versions, which `TestSizesAreNotLoadedWithoutTheSiteThatMayHaveThem` forbids. The refusal is the safer of the two.

**Test.** `test/reproductions/hang/first_upgraded_gateway_refuses_s3_ranges.py`, an expected failure.

**Closed.** A federation of cbb6760 now [stops to upgrade](../../decisions/stopped-upgrades.md), so no gateway serves beside one of that release. The script is deleted.
