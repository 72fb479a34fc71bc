# A site that keeps a fragment takes another group in its second store

**Found by** an independent test of the core (a model).

**How it showed.** A disk returned with a fragment of a group that had moved to a site which was away. A repair then gave the
second store of the disk's site another group of that stripe.

**Cause.** The first store confirmed the deletion of the fragment that it kept, so the site counted as free.

**Fix.** [That deletion stays queued](../regions/kept_fragment_escapes_narrowing.md).

**Tests.** `TestDeletionOfAKeptFragmentStaysQueued`, and `test/reproductions/placement/kept_fragment_shares_site_with_second_group.py`.

**Regression test.** `TestSiteWithAKeptFragmentTakesNoSecondGroup` in `test/regressions`.
