# `job list` decodes every job of the federation

**Found by** a review of the design (a model).

**Symptom.** `job list`, `job cancel`, the first call of `job wait` and each metrics scrape decoded all jobs, and the site registry for
each active one: 128,000 records for 2,000 collections with 64 jobs each. The listing went on after its caller had left.

**Cause.** Jobs are stored by collection, and a manager or former owner sees their jobs in any collection. The filter ran last.

**Fix.** A core remembers who created the jobs of each collection, for as long as its newest job stays the same. A listing reads one key
for each collection with jobs, and then only the collections that concern the caller, or only the named job. It checks its context
between collections. A stored index by creator would have needed a migration, and would not help under version 4.

**Cost and limits.** A core's first listing still reads all jobs, once for all callers. A scrape decodes the collections in which a user of
its site has a job. It ignores its timeout as before, because another collector can use that up during an outage.

**Tests.** `TestListingReadsOneKeyOfEachOtherCollection`, `TestCancelledListingReadsNoJob`, `BenchmarkListJobs`.
