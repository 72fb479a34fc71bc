# `--at` with a version's own `protected_at` returns the previous version

**Found by** a recorded history that restores every listed version (a model).

**Trigger.** plain use. Protect two versions of a file. Pass the `protected_at` that `stat` or `ls --versions` gives
to `cat --at`.

**Expected.** that version, as on 35c7da3. The listing offers no other way to select it.

**Got.** the previous version with exit code 0; for the first version, exit code 3.

**Runs.** 2 of 2; the control passed, and so did 35c7da3.

**Probable cause.** `protected_at` precedes the time of the version's first snapshot, here by 18 ms, and `--at`
selects by the snapshot's time. Confirmed by the printed times.

**Same mistake elsewhere.** `fetch`, `ls`, `find` and `project add` with `--at` (not run).

**Status: open.** No fix has been tried yet. Suggested: list the time of the first snapshot that has the copy.

**Test.** `test/reproductions/wrong/protected_at_selects_previous_version.py`, an expected failure.
