# Parity inside each fragment file

## The problem

After the promised failure, [one bad sector](../bugs/stores-and-repair/undetected_bad_sector_uses_up_tolerance.md) made a file unreadable. About 1.3 of
3 PB then have no redundancy, and one read error in 10¹⁵ bits would lose about ten rows (calculated).

## Options

| Option | Stored bytes per byte | Verdict |
|---|--:|---|
| Decode both codes jointly | 1.406 | Rank 63 of 64 with two sites lost |
| A third global parity | 1.500 or 1.547 | Only new stripes, and more upload |
| A second local parity | 1.563 or 1.607 | Only new stripes |
| An XOR trailer of 1/256 of the file | 1.412 | Chosen. A fragment of one block doubles, and a stripe of 6 MB takes 1.47 |

- The parity is indexed by file offset, its own bytes included. Indexed from its own start, a run across the end of the cells
  could hit one column twice.
- The first section with a wrong CRC locates the run. At most 17 sectors of a cell can start it, each is tried against that
  CRC, and the manifest's hash decides. An unreadable sector is read as zeros, which makes it the same case.
- The parity's size follows from the file's size, so a file without its first sector can still be identified. Otherwise
  a misplaced only copy would be deleted as an orphan.
- Healing writes a new file, as for any damage, so that it gets new sectors.

| Upgrade of old files | Verdict |
|---|---|
| Copy and rename | Rewrites every byte, and needs room for a fragment |
| Append, and tell the format by the size | A crash leaves a trailer that `fsck` calls corrupt |
| Append, sync, change the header's format, sync | Chosen. The trailer covers the new header, so it corrects a torn write of it |

A flag for new stripes alone would leave the old trailers outside the pledges, so `ChargeTrailersCommand` sets it in batches.

## Write cost

`BenchmarkWriteGroup` writes and syncs one group of 8+1. Five alternating runs, on a machine with a load above 100 on 32 cores:

| Stripe | Without trailer, median and range | With |
|---|--:|--:|
| 1 GiB | 119 ms, 111 to 124 | 129 ms, 119 to 183 |
| 1 MiB | 14.8 ms, 11.7 to 18.2 | 8.7 ms, 7.8 to 18.0 |

The second row is the noise of the syncs. The XOR alone runs at 10 to 23 GB/s, which is 7 to 15 ms for the first row. Each
file takes one more write and no more syncs.

## What failed

Failing each operation of an upgrade showed that after a transient read error, the correction found the file intact, and
the scrub left it without a trailer and without a warning. The scrub now verifies and upgrades it after the correction.

## Verifying the disk

`fsck` and both scrubs read through the page cache, and so passed a file whose sector had been overwritten beneath ext4. They
now evict the file first. `O_DIRECT` would need aligned reads, which neither short fragments nor Pebble's files have. The
repair of state files runs often, so it evicts once an hour.
