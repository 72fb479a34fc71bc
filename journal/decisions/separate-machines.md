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

## Growth, measured again

The run at 7, 14 and 28 sites was repeated on `62e583c`, with VMs of 4 vCPUs, larger TCP buffers,
declared link rates, and a record of each site's CPU use and stored bytes.

- **The fall at 28 sites did not recur**: 12.75 s for 1 GB at both 14 and 28 sites, with 7 to 13 groups
  per site. So the first run's 21.5 s remains without a proven cause. A simulation of the planner
  did show that concurrent writers with one view choose the same emptiest sites, up to 27 groups
  at one site against a mean of 10; see placement.md.
- **The lookup errors did recur, and were a fault.** With 56 publishers at each of 28 sites, seven
  generators got "does not exist" for files that the same client had just been shown. A replica
  forwarded lookups to the shard's leader while it lagged by over 400 ms, and answered from its own
  older state as soon as the lag fell below that. Stale lookups are allowed, but a file that
  vanishes on a healthy federation is not what a user expects. The replica now confirms that it is
  as new as the leader's replies before it takes over (`TestFileShownByTheLeaderDoesNotVanish`, which
  fails without the change). One machine had never shown it.
- A second federation of seven sites filled its 8 GiB volumes during the 3 GB writes, which was a
  mistake in sizing. Six of its writers ended with exit code 6 and named the cause or the site, and
  its figures are not used.

## The main job, power loss and site loss, measured again

On `158a4d3`, after the stores had moved to direct I/O, and then on `5739f14`.

- **Stripes silently narrowed to 2+2.** With no fault at all, the main job's stripes were 8+2, 7+2,
  4+2 and finally 2+2: 20 of 87 stripes stored 2.25 times their payload. Real TCP flows that share an
  uplink are uneven, so every stripe found some site "slow", the writer avoided it for five minutes,
  and the planner narrowed the code rather than use an avoided site. The simulator's proxy shares a
  link exactly, so it had never happened there. It came to light only because `fsck` counted 72
  fragments per stripe; the first runs on machines may have had it too. A layout is permanent and the
  estimate is not, so avoided sites are now last resorts within the full layout (`5739f14`). By itself
  that took protect from 47.6 to 41.8 s for large files and from 35.7 to 27.3 s for small ones (one run
  each), and all 44 stripes were 8+2. A higher threshold for "slow" was rejected without a trial: a
  site at a twentieth of the rate is only twice as slow as its share of the uplink.
- **Power loss again found nothing**, now with direct I/O: 30 datasets came back byte-exact.
- **Full volumes.** In the first site loss, five small stripes stayed degraded, because the narrowed
  stripes had filled every site that was legal for them. `status` said so, and they still read back
  after two more losses.
- The fetch of 200,000 files fell from 35.5 s to 23.9 and 25.5 s; see fetch-pipeline.md. Plain TCP was
  also faster on this day, 118 against 103 MB/s.

Mistakes in the measurement: `awk` saturated the byte counters at 2^31 in the second site loss, so the
bytes per lost byte are from the first. Two turnaround runs of 200,000 files were cut off by a
270 s limit that included generating and deleting the files, and their output was lost in a pipe.
