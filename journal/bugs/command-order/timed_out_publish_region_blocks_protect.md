# A timed-out `publish --region` applies after a later one, and blocks `protect`

**Found by** an independent test of the core (a model).

**How it showed.** On a stalled link, `publish --region south` exited 4, and `publish --region north` then exited 0
through another core. When the link recovered, the first proposal applied, and `protect` exited 6.

**Cause.** The keys that order narrowings included the region, and a beginning conflicted only with a cancellation. So
two narrowings never conflicted, and the late one replaced the confirmed rule.

**Fix.** Every beginning and cancellation conflicts with every other on overlapping paths of the collection, whatever
the regions.

**Cost.** Of two such concurrent calls, the overtaken one is repeated.

**Test.** `TestLateCallOfEveryOrderedMethodIsRejected`, which fails without the fix, and
`hang/timed_out_publish_region_blocks_protect.py`. The script depends on timing: without the fix it showed the bug in 2
of the finder's 4 runs and in none of 3 later ones. With the fix it held in 2 of 2.
