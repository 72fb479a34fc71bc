# A restore through S3 or an earlier client undoes a redaction

**Found by** an independent test (a model), with the script `restore_by_older_client_or_s3_undoes_redaction.py`.

**Symptom.** The owner's `aws s3 sync`, or `fetch` of 359f116d, wrote the archived version from before a redaction into the published directory, with exit code 0.
After the next scan, every reader got it. The console's download of a directory had it too.

**Cause.** The core [lists a replaced version](overwritten_original_removes_archived_file.md) to every reader of snapshots, and only the new `fetch` checked the flag.

**Fix.** Without `checks_replaced` in the request, the entry has a failure. `OpenFile` refuses it unless the caller takes a warning, as `cat` does, and a tree
counts it as unreadable. S3 lists the object, and answers 403 to `GET` and `HEAD`.

A sync that knows only names and contents cannot have all three of these:

| Choice | No revival | A sync with deletions keeps its copy | A restore exits 0 |
|---|---|---|---|
| List and serve | No | Yes | Yes |
| Omit | Yes | No | Yes, without the file |
| List and refuse, chosen | Yes | Yes | No |

**Cost.** One optional field. Such a sync fails for the file whenever it tries to read it, until the owner brings the version back or releases it. So do an earlier
client's `cat`, `verify` and mirror.

**Tests.** `TestReplacedVersionIsListedButRefusedToReadersThatTakeItForCurrent`, `TestCatWarnsOfAReplacedVersion`.
