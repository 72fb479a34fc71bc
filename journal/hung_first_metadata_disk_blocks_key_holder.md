# A hung first metadata disk blocks a node's state files, and stops durable writes

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault. At two of five sites, a FUSE mount that never answers covers the first metadata disk.
Another site runs `protect`.

**Expected.** exit code 0, as when the second disk hangs.

**Got.** exit code 4. Both gateways prove no key share, and `status` shows "Durable writes: refused" 75 s later. One
such site already raises `key_holder_silent`.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/network/config/spare.go:29 and :57 read the first state directory as a store of its
own, so `diskguard` has no alternative and never abandons the call. Every state operation runs this under its mutex
(internal/base/statedir/statedir.go:87). Confirmed by goroutine dumps.

**Same mistake elsewhere.** the core blocks at the same line (seen in its dump); stores share the code.

**Status: open.** No fix has been tried yet. Suggested: possible. Cache the federation ID, and read it with the
other directories as alternatives.

**Test.** `test/reproductions/hang/hung_first_metadata_disk_blocks_key_holder.py`, an expected failure.
