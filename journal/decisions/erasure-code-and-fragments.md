# The code and the fragment files

## Problem

A stripe must survive two sites plus one disk at every other site. A store must never hold two groups
of a stripe or two of its fragments on a disk, must acknowledge only what is synced, and must never
delete a live fragment, although its core may lag.

## Choices

**The product code**, Reed-Solomon (k+2) times XOR (r+1), meets the lower bound on overhead for that
tolerance. No other code was built. Measured: 1.408 stored bytes per byte for 1 GiB of large files, and
9% of the encoder's CPU for both parities. A test covers every site pair of all 240 layouts, and
another fixes the output with a known hash, so that a new library default cannot change the format.

| Alternative | Overhead (calculated) | Why not |
|---|---|---|
| A locally repairable code with two global parity fragments | 1.33 | Two fragments cannot replace a whole site's group |
| Three replicas, each with local parity | 3.38 | 2.4 times the storage for the same tolerance |
| The product code with 12+2 | 1.31 | Leaves none of 14 sites to repair onto |

**A fragment's name is only its stripe ID.** Names with the generation and position would need an
index or a directory scan to find a stripe's other files. With one name, `O_EXCL` enforces one fragment
per disk, and one `open` per disk finds every file of a stripe.

**Files are written under their final name**, with a header that has no hash until the end. A
temporary name needs a file sync, a rename and a directory sync in sequence. Here no sync depends on
another, so a group's 18 run concurrently. Only replacing a damaged copy uses a rename, because its
good cells may still be needed.

**Each cell has a CRC32C in the header**, so a small read checks 64 KiB, and cells stay page-aligned.

## Wrong guesses: which file may be deleted

Three rules that compare generations were wrong. Each was caught by reading the repair commands, before
it had deleted anything.

| Rule | Counterexample |
|---|---|
| Header generation at most the retired one | An aborted repair in the same store retires generation g2 while g1 is live on the same disks |
| Equal to the retired one | That repair may have replaced some files, so live files carry g2 and are never collected later |
| Below the retiring entry's index | At the time, a committed repair in the same store retired g1 on the disks where the live g2 is |

The rule that holds does not infer: under the stripe's lock, the store reads the manifest at a log index
at least as high as any that it has acted on, and removes a file only if its disk is not referenced.
Deletions, orphans and uploads share it. It costs one call inside the site for each stripe.

Its first version asked whether the manifest names this store and disk. A disk that an operator moved
to another store would have been emptied. It now asks only about the disk. For a like reason, labelling
refuses a disk with fragments: a second `init` on old disks would collect them all as orphans.

## Left out

A returning disk takes writes before it is reconciled. Each write removes its own stripe's dead files
first, which is all that the placement limits need.
