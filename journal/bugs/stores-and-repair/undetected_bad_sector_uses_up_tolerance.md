# An undetected bad sector uses up the tolerance

**Found by** the fix of [the bit flip](undetected_bit_flip_uses_up_tolerance.md), as its remainder (a model).

**How it showed.** With 4 KiB of a fragment zeroed, and after the loss of two sites and another disk of the same group, the
file was unreadable. `status` cannot know of the damage before a read, `fsck` or the scrub.

**Cause.** That is two failed disks at one site, besides two lost sites.

**Wrong guess.** That only a layout with more parity could fix it. The `k` remaining groups do have exactly as many
independent bytes as the payload, but the missing redundancy is one sector for each file, and not one more fragment.

**Fix.** [Parity inside each fragment file](../../decisions/fragment-trailer.md).

**Test.** `TestUndetectedBadSectorUsesNoTolerance` in `test/fragments`.
