# `job wait` ignores its timeout during an outage

**Found by** a tester (a model), on 359f116d.

**Symptom.** With two of seven cores down, no stripe commits. A foreground protect exits 4, but `job wait` with a timeout of 60 s is still waiting after 200 s.

**Cause.** The job starts its upload again about every 45 s. `WaitForJob` resets its timer whenever the counters differ from their last values, even if they have decreased.

**Fix.** A job repeats the commit or reassignment of a stripe for up to an hour, or until a schedule's outage limit, and keeps its upload (`protect/outage.go`).
The wait counts a repeated upload only once, and sums up the time of stalled and failed attempts until the next upload (`jobProgress`). Counting no repetition would end
the wait after each restart of the agent, which repeats 90 s of upload.

**A first attempt** compared each count with its highest value. The work count belongs to the collection and grows with every attempt, so a job that could not reserve still seemed to advance.

**Cost.** A waiting job keeps its reservations. A stripe whose stores fail is still planned once more before they are marked down, and the upload is repeated if the
cores lose their majority for long enough that its session expires.

**Tests.** `TestJobWaitsForNodesWithoutRepeatingItsUpload`, `TestProtectIsUnavailableWhileTooFewStoresAreUp`, `TestJobProgressCountsOneRepetitionOfAnUpload`, `TestJobProgressSumsUpStalledAttemptsUntilAnUpload`.
