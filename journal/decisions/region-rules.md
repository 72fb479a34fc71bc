# Region rules

## Problem

The agent decided regions from a listing, and `Apply` replaced a copy with whichever stripe committed last.
On five sites, we started a `protect` of a 30 MiB file and a small one, and 0 to 1 s later narrowed the small
file or the collection:

| | 35c7da3 | With rules |
|---|---|---|
| `protect --region`, 24 races: exit 0 with the copy in the wider region | 12 | 0 |
| Exit 0 with the copy in the region | 2 | 17 |
| Exit 6, because the wider copy had committed | 10 | 7 |
| `publish --region`, 8 races: exit 0 with the copy in the wider region | 8 | 0 (5 moved, 3 refused) |

The wider protect exited 0 in every race. A narrowing that overtook it took 0.7 to 2.6 s, including the wait for
the stores' next heartbeat. Without a race, the first `protect --region` of one small file took 515 to 590 ms (median 538),
and a plain one 332 to 685 ms (median 353), seven of each, alternately, with round trips of 10 to 60 ms.

## Options

Only the chosen ones were built; the others were rejected on paper.

**Finding wider data.** The copies of a path miss reserved, replaced and aborted stripes, and a scan of all stripes
is too slow for a routine command. We index stripes by collection and region, with their range of paths, and keep the
entry until the last deletion is confirmed. A range alone would let a down site block a new file that merely sorts
between two deleted ones, so a deleted stripe keeps its items too. A reservation has only the range: declaring its
items would send every path through the log twice. The price is that a narrowing can abort a reservation
that does not hold its path.

**What a refusal leaves.** A permanent rule from the start makes every later protect fail if the region has too few
disks. A rule that is confirmed before the upload forbids moving a released copy. A rule that expires with its session
lets a schedule save the rest of an interrupted narrowing in the wider region, after which it can never succeed. So a
rule is pending first, survives an interruption, and is dropped by exit code 6.

**Who knows the rules.** A project or a script can create one per file, so the agent does not load them. One read
beside the scan tells whether the collection has a single region; otherwise the core resolves batches of 512 files,
which also covers the narrower copies of version 1 without migrating them into rules.

**An overtaken upload.** Restarting the job would repeat a half-saved large file at every narrowing. The job instead
resolves the refused stripe's files again, and hands those that moved to a second round.

## Wrong guesses

- We expected the status `Unimplemented` from a core of 35c7da3. The core connection had turned it into an unclassified
  error, and every protect of an upgraded agent failed until a test against the released binary showed it.
- We assumed that a protect always uploads a released file again. A stage reuses its copy, which made
  `unprotect` followed by `protect --region` fail for ever; `Apply` now checks the region of what it reuses.

## Not covered

- Containment compares the present sites of two regions. A site that joins only the inner one of two nested
  regions can later receive a group; a stripe records only its own region and its collection's.
- A stripe that version 1 deleted has no summary, so a narrowing does not wait for its queued deletions.
- A failed disk that an administrator removes counts as deleted.
