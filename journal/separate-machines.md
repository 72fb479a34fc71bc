# What separate machines showed

The figures are in docs/performance/machines.md. The runs used several commits between `3e69713`
and `d8d4806`, all before the last changes to the restart rule.

- **One TCP stream is a fifth of the link.** With 30 ms, 0.05% loss and a 4 MB send buffer, one
  stream gave 24 MB/s, four 94, eight 96 to 103, sixteen 85 and thirty-two 68. The simulator's proxy
  gives any single stream the whole link, so nothing had depended on the stream count. A fetch of
  large files from the origin took 48.9 s with about seven busy streams. After "Keep eight streams
  to an origin busy" it took 46.4 s, under load; that is one run each, so the gain is not established.
- **A pair of machines is slower than a link.** Restore reads from eight peers and beat the fetch
  from one origin (33.8 s against 48.9 s) in the first run. On one machine they are equal.
- **Protect scales worse than linearly past 14 sites.** The median for 1 GB at every site was 13.8 s
  at 14 sites and 21.5 s at 28. Each site wrote one stripe, so uneven placement of 280 groups is a
  candidate, and so is the tunnels' CPU. It was not profiled.
- **Power loss found nothing.** No acknowledged file was missing.
- **The machines were most useful for checking.** 28 campaign seeds ran in five minutes and 100,800
  simulated schedules in two. Both found faults that the default seed counts had missed; see
  promise-check.md and violations-consensus.md.

Mistakes in the measurement: one grant at 7 sites ran before its user existed, so that fetch figure
is from six sites. The logs of the 28-site run were erased before its 1,669 lookup errors were read.
The first power loss of the final run was staggered over 13 s; the second was simultaneous.
