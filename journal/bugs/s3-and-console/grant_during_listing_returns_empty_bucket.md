# A grant during an S3 listing gives status 200 and an empty bucket

**Found by** an independent test of the core (a model).

**Trigger.** plain use, without a fault. A user polls ListObjectsV2 while the owner runs `grant` (round trips of 30
ms). The load's record showed it first.

**Expected.** 403, or the project's objects.

**Got.** 200 with `KeyCount` 0 and `IsTruncated` false, in 18 and in 10 of 20 grants. A job that retries `aws s3
sync` until it succeeds would exit 0 without files, and `--delete` would empty an earlier download (not run).

**Runs.** 2 of 2; 1 of 1 control (the grant exists and is only repeated) passed.

**Cause.** internal/server/gateway/s3/list.go:160 with web/clients.go:148. `List` fails with NotFound
because the name is hidden. `CheckAbsence` then asks again, finds the name visible, and concludes that only the path
was absent, even for the root.

**Same mistake elsewhere.** s3/object.go:32 and web/clients.go:137 answer 404 for an object that exists (not run).

**Fix.** `CheckAbsence` recognizes the core's error for a hidden name, and answers 403 from that one reply. This
covers listings, HEAD and GET. Repeating the call was rejected, because a second revocation and grant could overtake
it too. The error is recognized by its text, which the released cores also send.

**Test.** `TestS3AnswersAfterChanges/grant_after_a_refusal`, which fails without the fix, and
`test/reproductions/wrong/grant_during_listing_returns_empty_bucket.py`.
