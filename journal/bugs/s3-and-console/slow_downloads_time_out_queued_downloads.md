# On a slow link, 5 of 16 S3 downloads are blocked by the others and get 503

**Found by** an independent test of S3 and the Go client (a model).

**Trigger.** plain use. One user starts 16 GETs of 14 MB from an origin with a 20 Mbit/s link. docs/s3.md recommends
`--transfers 128`.

**Expected.** all complete: "slow downloads block no others", and only those beyond 256 of one user get 503.

**Got.** 11 complete. 5 receive no byte for 30 s, then 503 "no progress for 30s". No node is down.

**Runs.** 2 of 2; 1 control passed.

**Cause.** internal/fetch/origin.go:193 queues in the agent's window, which admits eight requests and is
shared by all of a user's downloads. internal/fetch/job.go:50 counts that wait against each transfer's own progress
clock. Inferred from the code.

**Same mistake elsewhere.** the single window of fragment reads (internal/fetch/stripereader/reader.go:157), and
concurrent calls of one `client.Client`. A later part of a large download should time out too, which closes
its connection. Not run.

**Fix.** While a transfer waits for an agent's window, the window of fragment reads or a slot for a long run, bytes
that other requests of that window receive count as its progress. The queues are first in, first out, so it is
admitted in the end, and it still times out if nothing moves. A first attempt counted only complete blocks, and
failed the test: dozens of requests on a slow link complete none within the timeout. A client with its own read
timeout can still give up on a long queue.

**Test.** `TestQueuedReadsDoNotTimeOutBehindSlowOnes`, which fails without the fix, and
`test/reproductions/hang/slow_downloads_time_out_queued_downloads.py`.
