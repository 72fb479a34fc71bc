# One row of an unknown collection cancels a whole removal

**Found by** an independent test of the clients (a model).

**How it showed.** `project remove --files-from` with a header row exited 3 and named only that row. The other files
stayed readable.

**Cause.** The log rejects a removal that names a collection which the project lacks.

**Fix.** For a manager, the core repeats the rejected removal without such paths, and reports each
as not in the project. `Apply` is unchanged.

**Tests.** `TestPathOfAnUnknownCollectionFailsAloneInARemoval`, and
`test/reproductions/other/list_header_cancels_whole_removal.py`.
