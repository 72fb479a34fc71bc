# The campaign without an operator

## Problem

The campaign ran `fsck` before the promised failure. `fsck` corrects damage, so the campaign never tested
whether `status` tells the truth about the margin. It also had no fault for clocks, hung disks, labels,
clones or reachability, where most of the losses of 35c7da3 were found.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How to hang a disk without root | `fsfreeze` and FUSE need privileges. A FIFO in place of a file returns an empty read when it is released, and would block the campaign's own scans | A write lease on every file. It changes no content, and the scans open with `O_NONBLOCK`. It misses descriptors that are already open, and ends after 45 s |
| Flipped bits, of which `status` cannot know | A short scrub interval finds them, but also hides a faulty reconciliation. With the default interval, a second bad disk at that site exceeds the promise | Both, by the seed's parity: a scrub every 40 s, or the flipped disk is the one that is lost |
| Which sites hurt most | Random sites rarely hit a stripe that `status` overrates | The campaign hashes the disks itself, and takes the pair with whole groups of the most incomplete stripes |
| Dead roles | A fault of a few seconds has ended before the promised failure, so a wrong claim costs nothing | They last. One of them replaces the destroyed site, to stay within the tolerance |
| A check for clock steps | Grants without an expiry survive any clock | Every grant expires in two hours, so a step of three hours that reaches the log breaks `grants` |
| The default seeds | New sequences compete for the sites, and so change every schedule | Flags |

## What the first runs found

| Seed and mode | Violation | Cause | Fix |
|---|---|---|---|
| 1, 2 and 3 | `foreign-disks` | A restarted core wrote its record of admitted sites to every spare directory, also on a foreign disk | It checks the disk's owner, as the other state files do |
| 1, with an operator | `restore`: four versions read back as later ones | A leader's clock was 20 s ahead, within the permitted skew. The group's time then stood still, so several versions of a file had one time, and `--at` selected only one. With the full skew that lasts 11 minutes | From version 2, a command from a clock that is behind adds a nanosecond |

The first attempt at the second fix made every command's time strictly later. The recorded log has equal
stamps, and its replay then rejected 27 of 38 confirmations of key shares that it had accepted. The narrower
rule changes no digest.

## Mistakes in the campaign

- Seed 3 reported missing fragments, because the scan hashed files by a path whose disk had since moved.
- Seed 8 reported two groups at a site. A rollback had put back an old group's file over a newer one of the same
  name. Files that a rollback restores were always exempt, but were recognized only by an absent name.
- Lasting faults first drew among undamaged sites, and two of five seeds had none left. Two are now reserved.

## A publish that succeeded in 75 µs

Seed 230 without an operator broke `read-your-writes`: a `publish` returned success in 75 µs, just after
its agent had restarted, and had published nothing. The client takes `io.EOF` for the end of the agent's
progress stream.

The first guess was that gRPC's `SendMsg` returns `io.EOF` on a broken stream. A test of that passed
without any fix, because the library already hides it. The cause was the dialer: a handshake that the
peer closed wrapped `io.EOF` in an error with a gRPC status, and gRPC returns such an error with its chain
from the opening of a stream. 35c7da3 has the same code, for `protect` too. Several readers of streams
match `io.EOF` in this way, so the dialer now never wraps it (`TestInterruptedHandshakeIsNoEmptyReply`).

## Three more findings of repeated seeds

- Seed 231: every core was killed while one site's clock was five years ahead. Its core restarted, had not
  heard the voters' time, and denied a valid user. Such a refusal is now "unavailable", so the client goes on.
- Seed 2, in one of about 25 runs: a repair was interrupted and one of its disks rolled back. The retry adopted
  the eight fragments that it found, so the manifest named a ninth that was only rebuilt 4 s later. A partial
  group now yields to a repair that has its sources.
- With two federations on 8 cores, about one run in ten had fewer than the 25 saves that coverage requires,
  which 35c7da3 met in all 8 runs of the same seeds. With 8 cores for one federation there were 33 to 67. `protect` now
  confirms its epoch beside its uploads, and a restarted voter counts an answerer as soon as that has recovered.

Those two changes did not close the gap: 4 of 38 finished runs of seeds 1 and 2 still missed a coverage count,
two at a time on 8 cores. The counts follow the CPU. Seed 1 released 1 to 7 copies there, and 5 to 12 with the
machine to itself, where 35c7da3 released 8 to 16. A federation uses 36% to 65% more CPU than at 35c7da3,
mostly in cores and gateways, and that has not been profiled. The limits of the check are unchanged.

## Blobs in the campaign

- No listing names the collection of a stripe, so each owner of blobs has a region of its own.
- The first workload ran only under faults, and gave 15 snapshots and 4 compactions that replaced a stripe: `compact`
  waited for the deletions of stopped stores, and one owner's site was down for most of the run. Compactions are now
  interrupted within 4 s, and the owners continue for 20 s beside the repairs. Two seeds then had 73 and 99 snapshots,
  and 26 and 29 such compactions.
- An owner edits only after an acknowledged protect. Otherwise an interrupted one would leave copies that rightly stay
  for 7 days, and pruning could not be required to reclaim everything.
- `ignored-wider-copy` still applied and compiled under record format 2, but had no effect: the blob's record had its
  stripe moved by another path. Only running it showed that.
- Seed 37 had 23 of the 25 saves that coverage requires. The guess was that the new owners starve the others. In one
  interrupted run each, on 4 busy cores, it had 19 with them and 15 without, so that is not shown. The limit is unchanged.
