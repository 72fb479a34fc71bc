# Grants wait behind manifests, and a core gets no entry of `durability`

**Found by** a run of the main job with 2,016 simultaneous owners on 14 machines (a model).

**How it showed.** A grant took up to 21 s. Two protects failed because their core had no entry of `durability` for a minute. Stores logged that no core answered their reports, which are entries of that group too.

**Cause.** `access` and `durability` shared one TCP connection, on the assumption that HTTP/2 would interleave them. But the backlog was in the kernel's
send buffer, behind HTTP/2. Under loss that connection carried about 40 kB/s, so one append of 512 KiB took twice the 6 s after which a group counts as stalled.
The rate was measured on packet-level links; the two failures themselves were not reproduced.

**Fix.** Each lane has its own connection, and [BBR at low rates](../../decisions/core-on-full-links.md).

**Test.** `TestAccessEntriesDoNotQueueBehindDurabilityEntries`.

**Cost.** Up to 26 more connections at a core, with 14 sites.
