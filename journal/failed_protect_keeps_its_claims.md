# A failed protect has cancelled releases and set retentions

**Found by** a search for siblings of [undo_after_protect_loses_project_copy](undo_after_protect_loses_project_copy.md)
(a model).

**How it showed.** After `unprotect`, a `protect --retain-until 2200-01-01` of the collection exited 6 without a
snapshot. The release was cancelled, and another `unprotect` exited 3.

**Cause.** Staging changes each copy at once, so that none is deleted before the commit. An aborted stage has no record
of the earlier values.

**Status: open.** Nothing is lost, and the effect is part of what the owner requested. Undoing it needs that record for
each copy, which was not tried.

**Test.** `test/reproductions/other/failed_protect_keeps_its_claims.py`, an expected failure.
