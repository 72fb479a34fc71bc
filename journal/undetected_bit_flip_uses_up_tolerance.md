# An undetected bit flip uses up the tolerance

**Found by** a review of the manual's limits (a model).

**How it showed.** With one flipped bit, `status` showed the full margin. After the loss of two sites and another disk
of the same group, the file was unreadable.

**Cause.** Only a read, `fsck` or the scrub finds the damage. A group's parity covers one cell in each row, and that row
has lost two.

**Status: open.** No scrub interval closes the window. A second local parity fragment would cover one flip, but is a new
layout for all stored data, and was not tried.

**Test.** `test/reproductions/loss/undetected_bit_flip_uses_up_tolerance.py`, an expected failure.

The script held in 2 of 4 later runs, probably because a probe or the first scrub read the flipped cell. It is listed
as an intermittent failure.
