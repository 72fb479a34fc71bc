# A job with `--region` ignores `--limit-mbit`

**Found by** an independent test, with the script `job_with_region_ignores_limit_mbit.py`.

**Symptom.** A job with a limit of 4 Mbit/s sends 67 MB in 3 s, if its files are saved in a wider region.

**Cause.** Only the uploads of new files got the job's limiter. A narrowing moves data by compactions, and saves shared files again.

**Fix.** The region policy of a job has its limiter, and passes it to both, also for the targets of links.

**Cost.** Such a narrowing takes as long as its limit requires.

**Test.** `TestNarrowingKeepsTheLimitOfItsJob`.
