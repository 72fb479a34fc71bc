# A second job with the same S3 key hides a change from the first

**Found by** a search for siblings of [aws_retry_mixes_versions](aws_retry_mixes_versions.md) (a model).

**How it showed.** A download broke, the project was updated, and another job listed the object with the same key. The
AWS CLI repeated its GET and exited 0 with bytes of two versions.

**Cause.** The repeated GET has no validator, so the gateway recognizes it only by the absence of a listing or HEAD with
that key. Nothing in a request identifies the job.

**Status: open.** The first job's repeated GET equals the second job's first one. Refusing both would refuse every
download of a changed object by that key, so it was not done. The script holds when each job has its own key.

**Test.** `test/reproductions/wrong/shared_s3_key_hides_change.py`, an expected failure.
