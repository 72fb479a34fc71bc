# The erasure code and the fragment store

Written from the commits and the code, by a helper that did not write them. Where a commit records a
comparison without its figures, none are given.

## The code

**Problem.** A copy must survive the loss of any two sites plus one disk at every other site, and a
lost disk must be rebuilt without crossing sites. With n sites of g fragments, that failure leaves
(n−2)(g−1) fragments, so no code stores less than ng/((n−2)(g−1)) times the data.

| Option | Overhead (calculated) | Verdict |
|---|---|---|
| A locally repairable code with two global parity fragments | 1.33 | Two fragments cannot replace a whole site's group |
| Three replicas, each with local parity | 3.38 | Meets the tolerance at 2.4 times the cost |
| Reed-Solomon 8+2 across sites × XOR 8+1 across disks | 1.41 | Meets the bound for ten sites of nine disks |
| The same with 12+2 | 1.31 | Leaves none of 14 sites to repair onto |

**Choice.** The product code, with its shape stored in each stripe, so that a small region gets a
narrower one and never a weaker one. Only the ten group streams cross sites, 1.25 bytes per byte; each
store adds the XOR parity. The writer computes it too, to know the hashes that the stores must sign.

`TestEverySitePairWithOneDiskAtEveryOtherSite` decodes every site pair of every layout from 2+2 × 1+1
to 16+2 × 16+1. The demo stored 1.413 bytes per byte. Local parity with the nine fragment hashes runs
at 4.59–4.66 GB/s on one core (`BenchmarkLocalEncoder`, three runs).

## The store

| Decision | Reason |
|---|---|
| A fragment's file name is only its stripe ID | A disk cannot hold two fragments of a stripe, whatever a planner does |
| A CRC-32C for each 64 KiB cell | A range read finds a bad cell, and rebuilds it from its row, without hashing the fragment |
| Writes go through the page cache | Direct I/O (`db2ebf8`, removed in `eee8955`) saved CPU on shaped links, but slowed unshaped writes and made each fragment's first read go to the disk |
| Large fragments are preallocated (`043939e`) | Concurrent uploads otherwise interleave their extents |
| A store wakes once for each row of an upload (`230cdd2`) | Waking for each burst of a shaped link cost more than storing it |

## Mistakes

- Deletion first compared generations. A repair inside one store leaves live files of another
  generation, so it now asks whether the manifest references the disk (`6de609d`).
- The orphan rule asked whether the manifest names this store, which would have deleted the fragments
  of a disk that had moved to another store (`8aaa56b`).
