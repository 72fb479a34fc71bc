# A restore shares a released archive again

**Found by** an independent test (a model).

**How it showed.** An owner had withheld an archived file with `unprotect --archived`. After a restore that lost no entry, the
collection's readers got it again.

**Cause.** The restore cancelled each release like an undo, which also lists the version as archived.

**Fix.** The restore pins such a copy and leaves it unlisted. `unprotect --undo` archives it again, without a deadline.

**Cost.** If the restore has lost an undo, the owner repeats it before the file is listed again.

**Test.** `TestRestoreKeepsAReleasedArchiveWithheld`. The script is `restore_shares_released_archive_again.py`.
