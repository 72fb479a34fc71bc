# `project add --snapshot --links content` refused over 65,536 links

**Found by.** An independent test of the changes to copies and projects (a model).

**Symptom.** The addition of a directory with 66,000 links exited 2, and advised adding the targets' parent. The fix of
`update_replaces_snapshot_file` introduced this.

**Cause.** Each file of a snapshot has a rule, also each link target, and an addition was limited to 65,536 rules.

**Fix.** The limit is now what one log entry holds, nearly 16 MiB of rules, and the refusal says to add fewer at a time.
Omitting the rules would let an update replace the targets, and a rule on their directory would also fix its other
items.

**Cost.** A limit remains that the previous release lacked: by calculation about 700,000 targets with paths of 14 bytes,
or 80,000 with paths of 200 bytes. Removing it needs rules that are staged in batches, which was not attempted.

**Test.** `TestSnapshotAdditionPinsManyLinkTargets`.
It runs real processes, because a wait for the mutex of the agent's `batcher` stops virtual time.
