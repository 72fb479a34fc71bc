# Compaction

## Problem

On 35c7da3 a stripe never changed. The ciphertext of a released file stayed as long as any neighbour, 10,000
protects of 1 KB took 3.5 GB, and a narrowing could not move a copy. Compaction is also the only code that deletes
stripes whose data is still in use, so a mistake in it loses data.

## Verifying what is copied

A store checks its cells against checksums in the same file, so consistent damage passes. Copied into a new stripe,
it would get valid hashes and parity, and the stripe that could still correct it would be deleted.

| Option | Result |
|---|---|
| Open each segment with its key | The bounds and the index of a compressed block are in its page, which may be gone while the block is reused. Capsules need another check. Rejected |
| Seal again from the originals | Needs the fragments anyway for pages and changed files, so it is a second path. Not built |
| Read the source whole, and compare it with the manifest's fragment hashes | Chosen. It needs no key, serves both formats, and names the group to decode around. It also reads the garbage |

The encoder may ask for a range again, to resend a group. Up to 64 MiB stay in memory. A larger source is read twice,
and the second read is compared with digests of 256 KiB from the first. A spool file would have saved that read, but
needs 1 GiB in the agent's state directory, and digests as well.

## Format 1

| Option | Result |
|---|---|
| Move records unchanged | Their labels name the stripe, so extents, readers and key holders would need an origin address, and 35c7da3 could not read them |
| Save the versions again as blobs | A file of 10 TB whose last stripe has a released neighbour is rewritten whole, and a background job would lock out old clients |
| Open each segment, and seal it for the new stripe | Chosen: 20 lines. The result is an ordinary stripe, so no reader and no regeneration changed |

## Finding work

A stripe gets a mark when it loses a reference. Exact counts of live bytes would need the union of all ranges in
`Apply`. So a mark can be needless, and the planner clears it, unless it is newer than the planner's view.

Merging whenever two stripes are small rewrites up to 32 MiB for each small protect. With tiers of 16, a test of 300
stripes of 100 KB ends with 15, and rewrites each byte less than twice.

Garbage waits for 3 days, which lets one rewrite serve several releases. All delays follow the retention period,
so there is no new setting, and tests with a short period run the automatic path.

## Backups

Every core takes the requested backup, not only three, because a restore is needed only after the loss of most
voters. A requested backup replaces the previous one; otherwise seven compactions would displace the week's daily backups.

## Results

One run each on real processes, on a machine with other load.

| Case | Before `compact` | After | It took |
|---|---|---|---|
| 10,000 protects of 1,000 bytes, 11 sites: allocated by fragments | 328 MB in 80,000 files | 17.6 MB in 162 files | 19 s |
| A file appended to 1,000 times by 128 KiB, 5 sites: stripes | 1,000 | 9 | 69 s |
| Its last version's restore, three times; the same bytes saved at once took 1.17 to 1.23 s | 1.26 to 1.29 s | 1.24 to 1.25 s | |

The merge was expected to speed up that restore. The writer already bounds a blob's ranges, and the link of 1 Gbit/s
sets the time in both cases.

## Mistakes

- A narrowing skipped stripes with a later ID than its rule, because those were reserved under it. A merge writes old
  data into such a stripe. Compacted stripes are now always examined, one that awaits its switch counts as holding every
  path, and its reservation is refused once a source has been replaced.
- The first plan moved a whole stripe into the narrowed region. Its other files could then never be narrowed to a
  different one, hence the two targets.
- `stat` still showed the old region after a move, because a copy caches its blob's. Listings now read the blob, in
  collections that have had several regions.
- A requested backup always lists the sources, whose fragments are deleted right after it. Restored, it would have
  shown them as unreadable stripes, so a restore drops them.
- A stripe with a part of an unfinished file is not compacted, since a part has no location apart from its origin.
  That can delay an erasure or a narrowing by the 7 days for which parts are kept.
