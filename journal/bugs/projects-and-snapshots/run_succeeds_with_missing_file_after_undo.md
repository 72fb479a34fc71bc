# A run succeeds with a missing file after an undone unprotect

**Found by** an independent test (a model).

**How it showed.** `job wait` exited 0, and the snapshot was incomplete.

**Cause.** The stage still omitted the undone release, of which a later run only warns.

**Fix.** A later run leaves out only what the collection's exclusions name, so it saves the file.

**Tests.** `TestRunSavesAPathWhoseReleaseIsUndoneDuringIt`. Script: `run_succeeds_with_missing_file_after_undo.py`.
