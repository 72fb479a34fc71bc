# A GET that `project update` overtakes gets 409

**Found by** an independent test of S3 (a model).

**How it showed.** The status means that the version has no durable copy, and clients do not retry it.

**Cause.** The gateway reported every refusal by a source as changed content, unless the bucket was hidden.

**Fix.** It looks the object up again: a replaced one gets 503, which clients retry, and a removed one 404.

**Test.** `TestS3AnswersAfterChanges/update_during_a_GET`.
