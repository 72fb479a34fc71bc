# A stalled pin of `protect PROJECT:` supersedes a later protect

**Found by** the fix of [a related bug](slow_project_protect_overrides_revert.md) (a model), from reading, and then reproduced.

**How it showed.** A protect's pin of an edit stalled between its core and the leader. The edit was reverted, and `project update` and
a second protect exited 0 through another core. Then the first exited 0 too, and `--snapshot 0` returned the edit. It did not show if
the second protect had a pin of its own to write.

**Cause.** The agent compared a pin with later protects only before the call. The call is repeated while its caller waits, and the later
protect, which found its version pinned, wrote nothing.

**Fix.** A later protect waits for an earlier one's running call that links or pins another version of the same path, and then renews
its own pin. It does not wait for uploads.

**Cost.** That wait, of at most 45 s for a call, and a hash in memory for each file that an overlapping protect pins.

**Tests.** `TestLaterListingWaitsForAnEarlierPinAndRenewsItsOwn`, `test/reproductions/wrong/stalled_pin_overrides_later_protect.py`.

**Regression test.** `testStalledPinKeepsRevert` in `test/regressions`.
