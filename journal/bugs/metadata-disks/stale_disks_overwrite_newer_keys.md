# One start from stale disks destroys the newer keys on the others

**Found by** an independent test of the fixes (a model).

**How it showed.** A site installed a new authority. Its nodes then started once with only the disks that had missed that:
metadata disks from a backup, or fragment disks that had been unmounted. After a start with all disks, each had the replaced
authority, and the site was refused.

**Cause.** The missing disks made `Seal` rewrite each file, under another key or in the clear. Every write took its
generation from the clock, so the old content outranked the newer one, which the next repair overwrote.

**Fix.** A resealing adds 1 to the generation of its content, and new content adds at least 65,536, also if the clock has
gone back. Disjoint sets of disks can now reach one generation under different keys, so copies are compared by generation
and key. The format is unchanged. New content that a node writes while it runs from stale disks still wins by the clock.

**Tests.** `TestResealingOfStaleDisksKeepsNewerContent`, which fails without the fix,
`TestEqualGenerationsUnderDifferentKeysConverge`, and in `test/reproductions/loss`, `stale_disks_overwrite_newer_keys.py`
and `absent_disks_overwrite_newer_keys.py`.
