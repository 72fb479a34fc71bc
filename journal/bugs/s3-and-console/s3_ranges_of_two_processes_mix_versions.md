# The ranges of two processes of one job mix versions

**Found by** a review (a model), and reproduced with the AWS CLI.

**How it showed.** With the profile of `s3 profile`, `aws s3api get-object --range bytes=0-1` read `aa`. After a project update, the next command's
`bytes=2-3` read `bb`. Both exited 0.

**Cause.** The gateway recorded versions for each key, and a `credential_process` gives each process its own.

**Fix.** Such keys are marked, and those of one user also share records, in the files of the current day. A range without a validator fails if they have
another version, of that day or the previous one. A process that has listed the current version is exempt, which keeps the recurring sync working.

| Rejected, by reasoning | Reason |
|---|---|
| One cached key for all processes | Every sync after a change gets 412 for botocore's whole GETs, which is what the profile is for |
| One key for each process group | A job array spans machines, and a script that repeats a sync is one group |
| Shared records for all keys of a user | New keys would no longer end a refusal, so a changed object could not be read by ranges for days |

**Cost.** A second synced record for each object, concurrent with the first; its time was not measured. With the profile, a job that does not list, such as `rclone copyto` of a
large file or pyarrow, gets 412 for an object that has changed, for up to 48 hours. `s3 credentials` works at once. A gateway of 359f116d ignores the mark, and refuses marked keys after a downgrade.

**What no gateway can fix.** Processes that each run `s3 credentials`, or each list the object before their range, send exactly the requests of two separate, correct
jobs, of which the first was interrupted. Refusing the second would refuse every download of a changed object. Amazon S3 mixes those ranges too, and `If-Match` prevents it.

**Failed attempt.** All keys of a user were made to share their records. The second process's range then got 412, but so did the first ranges of a new job with new keys, in
`TestS3NeverMixesVersions` and `TestS3RangesSurviveSharedKeysAndRestart`, and nothing but `If-Match` could end that. Refusing only keys that were issued before the change was not built: the records have no
time, and a process that starts after the change would still mix.

**Tests.** `TestProcessesOfOneProfileDoNotMixRanges`, which fails without the mark, and `TestProcessKeysOfOneUserShareTheirRecordsUntilTheNextDayEnds`.
