# A new directory in the place of the only one is taken for a restore

**Found by** a tester (a model), with the script `schedule_fails_permanently_after_run_directory_is_replaced.py`. A regression of
[an earlier fix](restore_before_first_complete_file_deletes_index.md).

**How it showed.** After `mkdir run2; rm -r run1` in a root with one run, every run of a schedule failed until `--confirm-deletions`.

**Cause.** A root with only new directories counted as the start of a restore, whatever their names.

**Fix.** One of them must have the path of a recorded directory, as those of a restore do.

**Not covered.** `rm -r run; mkdir run` in such a root still needs the confirmation if a scan precedes the first file: a restore starts with the same calls.

**Test.** `TestNewDirectoryInPlaceOfTheOnlyOneNeedsNoConfirmation`.
