# A project's job is refused for an unpublished collection

**Found by** an independent test, with the script `project_job_is_refused_for_former_collection.py`.

**Symptom.** `protect PROJECT:` exits 0, and with `--detach` exits 3, if the project has or had files of an unpublished collection.

**Cause.** The core refused, and would have fenced, every job of an unpublished collection.

**Fix.** A project's job may begin with one, and treats its items as the foreground command does. A later `unpublish` still fences it, because that raises the incarnation.
Leaving such a collection out would have skipped its retention and the check of its copies.

**Test.** `TestProjectJobCoversUnpublishedCollections`.
