# A boto3 program gets 412 although its downloads had completed

**Found by** an independent test of the second fix of [shared_s3_key_hides_change](shared_s3_key_hides_change.md) (a model).

**How it showed.** One client downloaded eight objects in parallel, and again after an update. Seven got 412.

**Cause.** That fix kept a download unfinished while its connection was idle, as most of a pool's are.

**Fix.** It now applies only to the AWS CLI, one run of which downloads an object once. For other programs an idle
connection cannot be told from a proxy that holds the reply, so the earlier bug stays open for them.

**Test.** The case `pooled` of `TestS3ListingDoesNotHideAChangeFromADownloadBehindAProxy`, which fails without the fix.
