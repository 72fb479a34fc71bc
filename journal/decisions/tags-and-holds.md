# Tags, withdrawals and holds

## Problem

In 35c7da3 a core checked the frozen projects in `access`, and then proposed a release to `durability`. A freeze
between the two lost its copies. Any project's owner could also freeze a contributor's files, which the
contributor could then neither withdraw nor release. And a version of a project was unreadable after the next update.

## Where a hold lives

| Option | Why not, or why |
|---|---|
| A record that names the project version | One write, but `Apply` of `durability` cannot read a shard, so it could not decide a release |
| A count in the durable copy | A version that is not saved yet has no copy, and a retried batch would count twice |
| One key per tag and file | A second tag of a million files writes a million keys |
| One key per project and file version (chosen) | Tags share it, and adding it twice is harmless. It cannot tell which tag needs it, so ending it takes a comparison with every tag |

Only the third option's cost was computed; none of the rejected ones was built.

Sharing creates a race. A core decides that no tag needs a hold, a new tag finds the hold and skips it, and then the
removal commits. So a tag first opens an attempt, which raises the project's generation, and a removal names the
generation at which it was decided. No timeout takes part in safety: the one of a minute only decides when a stalled
attempt is aborted.

`FindHold` takes one point read in a collection without holds, through a list of the collection's holding projects.

## How a read names a tag

A new request field would be ignored by older agents, stores and gateways, which would then authorize the current
version. They pass the name through unparsed, so the tag travels in it, as `PROJECT@TAG`. A core of 35c7da3 refuses
that name. One function resolves names for all three kinds of authorization, and the cache of pack seeds is keyed by
tag and by the last withdrawal.

## Withdrawals

A withdrawal is a record of its own, not a new version of the items, so manifests and their hashes stay. Visibility
hides withdrawn items by default, and only listings ask for them.

Omitting them from listings was rejected: a fetch would exit 0, and S3 would answer 404, which Zarr reads as a chunk
of fill values. They stay listed, and S3 answers 403. A client of 35c7da3 prints the same manifest hash, and its fetch
names the file and exits 3.

## Measurements

`BenchmarkTagMillionFiles`, one core process, once, on a machine with a load average of about 60 on 32 cores:

| | Time | Holds written |
|---|---|---|
| First tag of 1,000,000 files | 9.6 s | 1,000,000 |
| Adding one file and tagging again (mean of 3) | 5.7 s | 1 |

A later tag still reads every item: once for the holds, once for the manifest hash and the copies, and once more
beforehand unless unprotected files are allowed, as they are in the benchmark.

## Mistakes

- The first version closed every accepted attempt as exact. A tag of a frozen project can read an item, lose the race
  with its withdrawal and the end of its hold, and then hold it again, for ever. An attempt that a withdrawal overtook
  now causes another comparison.
- The first test of the activation passed with the rule removed. A new replica starts at the highest version, so its
  "old" freeze had holds. The test now applies a version 1 freeze and an activation entry.
