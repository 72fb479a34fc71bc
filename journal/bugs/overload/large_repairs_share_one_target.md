# Two large stripes are repaired at one site, long after the rest

**Found by** a run on 14 machines (a model). The cause comes from the scheduler's test; that run was not repeated.

**How it showed.** A lost site's 3.3 GB took 126 s, and its last two stripes 40 s of that.

**Cause.** A store's window holds at least two groups. So a store with one decode of 700 MB looked half empty, and one with a few seconds of small groups looked full.

**Fix.** A store whose pending bytes are under half of a rebuild's counts as that much emptier for it.

**Test.** `TestLargeDecodesAmongSmallOnesGoToDifferentSites`.

**Cost.** None where stripes have about one size. One large decode still takes one downlink's time.
