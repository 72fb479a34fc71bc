# HEAD gives 200 for a withdrawn file

**Found by** an independent test of the clients (a model).

**How it showed.** S3 listed a withdrawn file of a frozen project, and HEAD gave 200 where GET gave 403.

**Cause.** `headObject` ignored `Entry.Withdrawn`.

**Fix.** HEAD gives 403. The file stays in listings, as in `ls`: without it, a sync of the frozen project would
succeed with less than its manifest.

**Test.** `TestS3AnswersAfterChanges/withdrawn_file`.
