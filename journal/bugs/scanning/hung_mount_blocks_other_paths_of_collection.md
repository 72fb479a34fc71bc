# A scan that timed out on a hung mount blocked its whole collection

**Found by.** An independent test of the clients (a model).

**How it showed.** After `protect survey:` had timed out, a protect of another path and `publish --exclude` timed out
too.

**Cause.** The cancelled scan kept the collection's lock while it waited for a worker in a system call.

**Fix.** One second after its cancellation a scan, or a resolution of links, is abandoned. It then changes no record and
reports nothing, and its descriptors stay open until it returns.

**Cost.** A process keeps up to 16 abandoned scans with their threads. Past that, a scan keeps its lock as before.

**Test.** `TestCancelledScanOfAHungMountBlocksNoOtherPath`.
