# A `project add` that timed out is applied after a refused `project remove`

**Found by** a review of the order of commands (a model).

**How it showed.** The first `project add` of a collection timed out in a stalled link. `project remove` exited 3,
because the project had no such files. The link recovered, and the project shared them (1 of 1 runs).

**Cause.** A refused command left no mark. The same held for `unpublish` after a first `publish`, and for the deletion
of a new tag.

**Fix.** A removal that the log refuses as not found marks the absence in the same entry, and the creation checks that
mark. Anyone can cause such a refusal, so there are only 65,536 such marks, and a creation ignores them after eight
rejections.

**Cost.** A creation that overlaps such a refusal starts again.

**Tests.** `TestRemovalOfAnAbsentObjectFencesItsCreationButCannotBlockIt`,
`test/reproductions/access/refused_removal_fences_nothing.py`.
