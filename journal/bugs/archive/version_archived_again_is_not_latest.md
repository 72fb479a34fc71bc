# A version that was archived again was not the latest copy

**Found by.** An independent test, with the script `version_archived_again_is_not_latest.py`.

**Symptom.** `--snapshot 0` returned a version that had been archived over, with exit code 0.

**Cause.** The hold added no pin to a copy that had one.

**Fix.** From version 5 on, it adds one unless the copy is already the latest of its path. A pin for every archive would make each record grow with every run.

**Test.** `TestVersionThatIsArchivedAgainIsTheLatestCopy`.
