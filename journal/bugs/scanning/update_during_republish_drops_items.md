# `project update` drops the files of a collection that is being published again

**Found by** an independent test of the core (a model).

**How it showed.** One of a project's two collections was moved with `unpublish` and `publish`, while an update was
scanning the other. The update exited 0 with "2 removed", for files that existed throughout.

**Cause.** An update plans its scans from one state of the collections, and stages from a later one. It mirrored the
partial index of the new publish, which no scan of its own had waited for.

**Fix.** The update leaves out a collection that was unpublished at the plan, or whose entries are of a later incarnation.
It is thereby ordered just after the `unpublish`. The incarnation comes from the same view as the entries.

**Same mistake elsewhere.** `project add` mirrored such an index too. It now changes nothing, and exits 1.

**Tests.** `TestItemChangeDoesNotMirrorThePartialIndexOfALaterPublish`, which fails without either part, and
`test/reproductions/wrong/update_during_republish_drops_items.py`.

**Regression test.** `testUpdateDuringRepublishKeepsItems` in `test/regressions`.
