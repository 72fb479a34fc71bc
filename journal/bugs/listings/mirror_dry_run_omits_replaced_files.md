# A dry run omitted a file that a directory replaces

Found by an independent test, `mirror_dry_run_omits_replaced_files.py`. It reported nothing, and the refresh with `--overwrite`
removed the reader's file.

**Cause.** The plan inspected no directory, and no ancestor with `--overwrite`.

**Fix.** `FindObstruction` reports such a file as a deletion or a conflict, and the refresh counts it.

**Cost.** None.

**Test.** `TestDryRunNamesAFileAtThePathOfADirectory`.
