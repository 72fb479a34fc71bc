# A repeated protect leaves a link's target outside the link's region

**Found by** a test of the suspicion that a pin keeps a copy in a wider region (a model).

**How it showed.** A narrowed path gained a link to a file that was saved in the wider region. The first `protect` timed
out while stores were down. The second exited 0, and the target stayed where it was, for a collection and for a project.

**Cause.** A target moved only when its rule began, so a rule from the failed protect counted as a finished move. A failed
move was ignored too, since a confirmation would find it, but these rules get none.

**Fix.** The core reports which targets still have a copy outside the link's region, and the agent repeats the first step
for those. Without a confirmation to follow, a failed move fails the protect before it saves the link, unless the stripe is
lost.

**Not chosen.** Repeating the step for every pending rule needs no new field, but would search the items of all wider
stripes and commit a mark for each 512 targets, in every protect.

**Not a bug.** A pin of a released copy left it in the wider region only under a `protect --region` that had exited 4, whose
repetition moves it. After a confirmed narrowing, released copies had moved too.

**Cost.** One more read for each 512 targets of restricted links. A protect of a new link exits 4 while a version of its
target is offline.

**Tests.** `TestRegions//a_repeated_protect_finishes_the_move_of_a_link's_target`,
`TestFailedMoveOfALinkTargetFailsAProtectThatConfirmsNoRule`,
`test/reproductions/placement/interrupted_protect_leaves_link_target_outside_region.py`.

**Regression test.** `testRepeatedProtectMovesLinkTarget` in `test/regressions`.
