# fsck compares the stores with the manifests

## Problem

Each store compared its disks with the manifests at its own core, and `fsck` added up the counts. A
core that lacks a manifest has its store delete the fragments, and the store then agrees with its core.

Six sites were run with an extra rejection rule in `commitStripe` at three cores, and six stripes of 12
fragments were written. The old command printed "6 stripes, 39 fragments checked: 0 missing" and exited
with 0. Nothing compared 39 with 72.

## Options

| Option | Verdict |
|---|---|
| Compare the sum of the counts with the manifests | Any concurrent write or deletion changes it, and a wrong disk or hash does not |
| Bound both sides by one log position | Neither side can read the state at a past position. A generation dates a reservation, not its commit, and a deleted manifest leaves no record |
| A count and a digest for each disk, then compare the lists where they differ | Under load some digest nearly always differs, and the list costs a second read of the disk, or a list kept in the store's memory |
| Send the manifests to the stores | The stores would need a second check beside the one against their own core, which finds the orphans, and a manifest that only their core has would go unnoticed |
| **Each store streams the groups that it checked, and the command joins them with the manifests** | Chosen |

Only the last was built. Both sides are already in the order of stripe IDs, so the join holds one page of
each. All the lists together are about as large as the manifests, which any of the options reads. A
difference names its stripe and disk, and only those stripes are read again.

The cost is that the stores advance together, apart from their flow control windows, and that a store
which does not answer delays the start by `--timeout`.

## Concurrent changes

The two sides are read at different times, so a difference is only a candidate. The command then
alternates linearizable reads: manifest, store, manifest, store. A placement that has ended never
returns, so a side that gives the same placement twice had it during the read in between. Two equal
rounds in which the sides disagree show a real difference. One round is not enough: a stripe can be
deleted between the read of its manifest and the store's read.

The old check had false alarms of its own, which was not expected: a fragment whose deletion was queued
counted as an orphan. Exempting such fragments would make exit code 0 stop meaning that the disks hold
only what the manifests name, so the store now finishes its queued deletions before it counts an orphan.
It also reads the manifest again before it reports a problem.

Four loops of `fsck` on seven sites, during writes, releases, a drained site and a removed disk, with no
fault:

| Stores | Runs | False alarms |
|---|---|---|
| 35c7da3, with its own command | 418 | 49, all orphans |
| Current | 319 | 0 |
| Three of seven sites on 35c7da3 | 278 | 33, all orphans at the old stores |

## Stores of 35c7da3

They report one count. The command recognizes them by the missing `CheckStripes` method, and summarizes
the manifests before and after their checks in 16,384 buckets of count and digest for each store. The
unchanged buckets are a lower bound for the count. If no bucket changed, the count must also not be
higher; that check is repeated once, because a stripe can be committed and deleted between the two
summaries. The bound weakens when thousands of stripes change during one check, so the command prints it.
Their false orphans remain: the command cannot tell them from real ones.

## Result

With the rejection rule, and all cores on 35c7da3:

| Stores | Command at | Old command | New command |
|---|---|---|---|
| Current | A correct core | Exit 0 | Exit 1: 72 required, 39 checked, 33 unverified on 12 named disks |
| Current | A faulty core | Exit 0 | Exit 1: 24 required, 39 checked, 15 unexpected |
| 35c7da3 | A correct core | Exit 0 | Exit 1: 72 required, 45 checked, 27 unverified at 3 named stores |
| 35c7da3 | A faulty core | Exit 0 | Exit 1: 24 required, 45 checked, 21 unexpected |

If the command's core and every store's core agree on the same wrong manifests, `fsck` finds nothing.
Only a comparison of the replicas does.
