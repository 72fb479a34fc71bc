# Repair fills an undeclared link, and does not yield

**Found by** a model that checked the manual's promises against the code.

**How it showed.** On undeclared packet-level links of 20 Mbit/s, five plain TCP connections got 26% of a link during a site's repair.

**Cause.** Such a site had a fixed budget of 250 Mbit/s. Its requests also left the receive window after a second, so up to 64 MiB of them waited at their senders.

**Fix.** The core probes an undeclared link too. While it has a standing queue, repair falls towards a quarter of the rate that it has reached. Requests stay in the window for 8 s there.
The probes subtract the time of a call to the core itself, so that a busy CPU does not count as a queue.

| Variant, one run each | The other flows' share |
|---|--:|
| A limit that falls by a fifth in each congested round, and rises by a tenth in each other | 23% |
| Also the longer window | 27% |
| The limit falls from the granted rate, and rises by 4% | 42% |

A trace showed why the first two failed: CUBIC empties the queue for half of the rounds, so the limit stayed between 20 and 250 Mbit/s. The remaining gap to 75% is not traced.

**Test.** `TestRepairYieldsAnUndeclaredLinkDownToAQuarterOfItsRate`.

**Cost.** Repair is slower while an undeclared link is congested, and needs about 12 s from its least rate to the whole budget. A paused sender holds its part of the window for 8 s.
