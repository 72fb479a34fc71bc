# A duplicate was linked to a stripe whose site had just been destroyed

**Found by** a search for siblings of [file_linked_to_degraded_blob_is_lost](../projects-and-snapshots/file_linked_to_degraded_blob_is_lost.md) (a
model).

**How it showed.** A site was destroyed, and a `protect` of a duplicate exited 0 before the site was marked down. Two
further losses destroyed the file. A project's protect, and a later version that reuses blocks, reused that stripe too.

**Cause.** No store acknowledges a reused stripe, so only the sites' logged states were checked, and those lag by 10 s.

**Fix.** Before it links a file or plans to reuse blocks, the core waits until every online site's core has answered or
the site is marked down. After 20 s of silence it continues, since only its own link can then be broken. That costs a
round trip to the farthest site, sometimes a second planning of a batch, and up to 20 s just after a failure. A store
that [fails alone](duplicate_is_linked_to_dead_store.md) is awaited too.

**Test.** `TestProtectReusesNoStripeOfASiteThatHasJustFailed`, and
`test/reproductions/loss/duplicate_is_linked_to_undetected_loss.py`.
