# A new file that is renamed before its upload is not saved

**Found by** an independent test (a model).

**How it showed.** `protect` exited 5 beside a writer that renames its temporary files.

**Cause.** Only a rewritten file made the protect scan again.

**Fix.** A file that has vanished does too, up to three times.

**Cost.** Such a protect repeats its scan.

**Tests.** `TestFileThatIsRenamedBeforeItsUploadIsSaved`.
