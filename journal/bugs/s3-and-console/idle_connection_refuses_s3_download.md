# A boto3 program gets 412 although its downloads had completed

**Found by** an independent test of the second fix of [shared_s3_key_hides_change](shared_s3_key_hides_change.md) (a model).

**How it showed.** One client downloaded eight objects in parallel, and again after an update. Seven got 412.

**Cause.** That fix keeps a download unfinished while its connection is idle, as most of a pool's are. An idle
connection cannot be told from a proxy that holds the reply.

**Failed attempt.** d305f7f applied the rule only to the AWS CLI. boto3 behind a proxy could then mix two versions again
without an error. A second reader (a model) objected that this is worse than a refusal, and the commit was undone.

**Status: kept as that fix's cost,** in the changelog. The refusals end within 150 s.

**Test.** The case `pooled` of `TestS3ListingDoesNotHideAChangeFromADownloadBehindAProxy` requires the refusal, and fails
with d305f7f.
