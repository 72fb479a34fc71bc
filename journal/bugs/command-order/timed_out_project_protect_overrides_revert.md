# A `protect PROJECT:` that timed out supersedes a later one that had nothing to save

**Found by** a search for siblings of
[timed_out_project_protect_becomes_latest](timed_out_project_protect_becomes_latest.md) (a model).

**How it showed.** As there, but during the stall the file returned to the content, mode and mtime that the project had
saved last. The next protect exited 0. Once the link recovered, `--snapshot 0` returned the abandoned protect's version.
With a new mtime it did not.

**Cause.** The later protect finds its version pinned and latest, so it writes no pin by which `Apply` could tell that
the delayed one is late.

**Fix.** The mark with which every project's protect begins includes one key for the collection. A proposal that pins
copies is rejected if that key was marked after it was proposed. Its core proposes it again while its caller waits, so
only an abandoned one is dropped, and concurrent protects do not restart each other. The first fix omitted the check after
four rejections, so that no protect starved, which left a stall of the fifth proposal uncovered. Now every proposal keeps it: after
eight rejections the call fails as unavailable, and its caller repeats it.

**Not chosen.** The fix of the sibling was run against this case and does not close it. Renewing the pins at each
protect would need a log entry for every unchanged file.

**Cost.** One more round trip for a pin that is in transit when another project's protect of the collection begins.

**Test.** `TestDelayedPinFollowsAProjectProtectOnlyIfItsProposerRepeatsIt`, `TestRepeatedProposalKeepsItsFences`, and
`test/reproductions/wrong/timed_out_project_protect_overrides_revert.py`.

**Regression test.** `testLatePinKeepsRevert` in `test/regressions`.
