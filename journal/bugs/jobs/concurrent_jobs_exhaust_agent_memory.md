# Concurrent jobs exhaust an agent's memory

**Found by** a tester (a model), on 359f116d.

**Symptom.** One agent runs 24 detached protects of 256 MB behind a link of 100 Mbit/s. Its memory exceeds 2.5 GB, where the target is 1 GiB.

**Cause.** `startDueJobs` starts all due jobs, and each fills up to 450 MiB of its own buffers before its upload is admitted.

**Fix.** The jobs share a `MemoryBudget` of 512 MiB of examined blocks, which is what one job could use before, and of twice one job's open records.
A job without room drops a block after it has measured it, and compresses it again for the upload, as it already did for a resent group. It keeps one plan open.
Running a few jobs at a time, or waiting for the budget, was rejected without a trial: a job with `--limit-mbit`, a hung mount or an outage would hold memory for hours, and stall the others.
The 24 jobs now peak at 1.32 GB in their first 45 s, in one run, where they had passed 3.1 GB.

One job, on five sites of a machine with a load average of 110 to 540, in three alternating runs:

| Seconds | Before | After |
|---|---|---|
| Protect 640 MB of text | 5.8, 7.6, 6.4 | 6.1, 6.5, 6.8 |
| The agent's CPU time in that | 5.9, 6.8, 5.5 | 5.8, 5.6, 5.2 |
| Protect 10,000 files of 2 kB | 1.3, 1.8, 1.1 | 1.5, 1.2, 5.5 |
| The agent's CPU time in that | 2.0, 2.1, 2.1 | 2.3, 2.0, 2.1 |
| Fetch the text | 1.4, 4.2, 0.7 | 2.9, 1.2, 3.9 |
| Fetch the small files | 1.7, 2.4, 4.4 | 2.8, 1.3, 68 |

The last run had the highest load. Its 68 s were not analyzed; the output was on ext4 without a journal, where such a fetch ends with `syncfs`.
Three more runs of that fetch took 1.1, 1.8 and 0.8 s before, and 14.6 (at the highest load again), 2.4 and 1.3 s after. Ten alternating fetches of both clients from one
federation then had medians of 1.27 s before (0.80 to 1.72) and 1.03 s after (0.76 to 4.70).

**Cost.** Beyond the budget, blocks are read and compressed twice. Each job still has its own queue of files, one plan and the buffers of its admitted stripes, so the agent can exceed its target of 1 GiB.

**Tests.** `TestJobWithoutRoomInTheBudgetReadsItsBlocksAgain`, `TestFailedFileReturnsItsPartOfTheBudget`, `TestAccountExceedsItsQuotaOnlyWithItsFirstCharge`.
