# After two core restarts, `protect` exited 0 with a missing file

**Found by.** An independent test of suspected losses (a model).

**How it showed.** The core was killed while an entry was staged, and again while it was recorded as missing. The
snapshot had `missing_count` 1.

**Cause.** After a retry the agent dropped every path up to the last listed one, although files whose blob proves
unusable are listed later and in any order. The commit then named the missing path only in the reply that was lost.

**Fix.** Only the ordered listing is deduplicated. If a commit was interrupted and its snapshot has missing entries, the
protect repeats its stage, which saves or names them. Counting the agent's own calls was a first attempt, but the
connection fails over by itself before a first reply; `grpc.OnFinish` sees those attempts.

**Cost.** One more scan after such a commit.

**Test.** `TestRepeatedStagingListsAFileThatWasFoundUnsavedLate`,
`TestInterruptedCommitWithMissingEntriesRepeatsTheStage`.

**Same mistake elsewhere.** The connection also repeated `StageScan` by itself, without `is_retry`, so staged files
were not listed again and became missing. The agent now repeats such a call as a retry.
