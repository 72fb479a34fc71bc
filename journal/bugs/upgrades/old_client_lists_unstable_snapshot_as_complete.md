# A client of 6960906 lists a snapshot with unstable files as complete

**Found by** reading. **Cause.** That client looks only at `missing_count`.

**Fix.** In a listing, `missing_count` includes the unstable entries, which that client cannot read either. The current client
subtracts them. **Test.** `TestNoReaderFallsBackOnAnUnstableCopyAndSucceeds`.
