# An undetected bad sector uses up the tolerance

**Found by** the fix of [the bit flip](undetected_bit_flip_uses_up_tolerance.md), as its remainder (a model).

**How it showed.** With 4 KiB of a fragment zeroed, and after the loss of two sites and another disk of the same group, the
file was unreadable. `status` cannot know of the damage before a read, `fsck` or the scrub.

**Cause.** That is two failed disks at one site, besides two lost sites.

**Status: open; no decoder can fix it.** The `k` remaining groups have exactly as many independent bytes as the payload, and
the sector's bytes are among them. Only a layout with more parity, for all stored data, would survive it, and would fail
at one more bad sector. No scrub interval closes the window.

**Test.** `test/reproductions/loss/undetected_bad_sector_uses_up_tolerance.py`, an expected failure.
