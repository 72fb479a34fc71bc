# A repeated confirmation succeeds while readers wait

**Found by** an independent test, with the script `repeated_confirmation_succeeds_while_readers_wait.py`.

**Symptom.** After exit code 4, a repeated `restore confirm` exited 0 and `restore status` was empty, while readers were refused.

**Cause.** The command waited only for the names that it had confirmed itself.

**Fix.** The status lists the confirmed collections whose grantees wait, and each confirmation polls that list.

**Cost.** One more status request for each confirmation.

**Test.** `TestReadersOfAConfirmedCollectionAwaitItsScan`.
