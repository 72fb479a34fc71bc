# A lookup missed the profile's own protect

**Found by.** An independent test of the clients (a model).

**How it showed.** With the link to the leader of the index shard cut, `ls` right after `protect` listed the old version
as current, and omitted a new file (P69).

**Cause.** The agent sent the client only the durability position of a protect, not that of its scan. The pins of
`protect PROJECT:` and the rules and moves of `--region` had no position at all.

**Fix.** The agent reports the shard's position, that of each retention, and one read after a confirmed narrowing.

**Cost.** One more linearizable read for a command with `--region`.

**Test.** `TestNarrowingACollectionMovesAnEarlierCopy`, and the script `lookup_misses_own_protect`.

**Regression test.** `testLookupShowsOwnProtect` in `test/regressions`.
