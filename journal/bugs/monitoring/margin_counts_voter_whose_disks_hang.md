# `status` counts a voter whose disks hang in a stripe's margin

**Found by** an independent test (a model): `margin_counts_voter_whose_disks_hang`.

**How it showed.** Both metadata disks of one of five sites hung. Stripes kept a margin of two, but in one of three runs no read succeeded after the loss of a leader and another site.

**Cause.** The voters' margin omitted only offline and erased voters. Such a site stays `up`, and cannot vote.

**Fix.** It also omits a voter, including the answering one, whose disks have all hung for 10 s.

**Test.** `TestStalledVoterGivesNoMargin`. In the script's scenario, `by_margin` went from [0, 0, 1] to [0, 1, 0]. No test covers the hang of the answering core.

**Cost.** None. The margin falls about 12 s after the first write that hangs, so that one slow sync does not change it.
