# The documented `aws s3 sync` keeps a stale file and exits 0

**Found by** an independent test of the documented limits (a model).

**Trigger.** plain use. Run the recipe; change `dose=10` to `dose=25`; `publish`; run the recipe again.

**Expected.** the new content.

**Got.** exit code 0, and the local file still has `dose=10`.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Cause.** docs/s3.md:8. The AWS CLI skips a download of equal size when the object is newer than the local
file. The gateway sends no wrong byte. Inferred.

**Same mistake elsewhere.** the rclone recipe, for an edit that keeps size and mtime (not run).

**Fix.** The client decides what to skip, so the recipe has `--exact-timestamps`, and the page says which edits only
`fetch --overwrite` notices.

**Test.** `TestSettingsOfTheManualPresignAndCopyEveryName`, which reads the recipe from the manual.
