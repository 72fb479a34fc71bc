# A job that has ended undoes an `unprotect`, or commits a snapshot

**How it showed.** After `unprotect data:raw`, a schedule was cancelled at the start of a run, and its agent learned of that late.
The copies in `raw` were then no longer released, and were never deleted. Separately, a job that `job list` showed as fenced by
`publish --move` committed its snapshot.

**Cause.** The end of a collection's last job deletes its exclusions. The cancelled run compared without them, and staging an
entry cancels the release of its copy, even if the stage never commits. A move or an unpublish is in `access` and marks nothing
in `durability`, so only the job's next report, up to 5 s later, found that fence.

**Fix.** `StageScan` requires a running attempt after it has read the exclusions, and so does `CommitSnapshot` after it has
confirmed both groups. Both are local reads.

**Tests.** `TestCancelledScheduleUndoesNoRelease`, `TestJobThatIsFencedDuringItsUploadCommitsNoSnapshot`.
