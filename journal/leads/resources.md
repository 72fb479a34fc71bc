# Leads on memory, threads, full disks and blocked calls

| Lead | Result |
|---|---|
| A detached job fails for good on a briefly full disk | [Fixed](../bugs/jobs/full_disk_fails_files_of_detached_job.md) |
| A failed flush is repeated without a delay | [Fixed](../bugs/scanning/agent_panics_at_start_on_full_disk.md) |
| An agent on full disks does not record its exclusions | [Fixed while it keeps running](../bugs/restore/full_disk_leaves_old_record_of_exclusions.md) |
| A fetch blocks in `syncfs` beyond `--timeout` | Open. Only a child process could time out, and the fetch would then fail with all files written, although the disk is making progress. Not built |
| A hung mount in a restricted path blocks a detached protect, and the 17th abandoned scan keeps its lock | Open. A timeout alone makes it worse: each repetition of the job would abandon a scan, and reach the 17th in minutes. Refusing while an earlier call is blocked would outlast a lazy unmount. It needs a record of the hung mount's identity. Not built |
