# Replication under load: CPU time, joins and thin links

Unless stated, figures are from a shared 32-core machine at a load average of 40 to 120.

## CPU time of small changes

5,000 changes/s are 200 commands/s of 1.3 KB, and 14 replicas used 3.0 cores for them alone. Applying them
was 12% of the profile, `fdatasync` 14%, Go's `sysmon` 13% (it polls while a thread is in a system call),
and most of the rest wake-ups and socket calls. So the cost is per append, not per byte.

Small index commands now share one append per 200 ms. The pairs below ran at the same time and differ
only in `smallAppendBurst`, with the scheduler and socket changes of the same day in both.

| | Without | With |
|---|---|---|
| Cores for the changes alone (`bench index --lookup-rate 0`) | 1.94, 2.07, 1.93 | 1.20, 1.21, 1.14 |
| Their p99, in the two undisturbed runs (the third: 579 and 714 ms) | 119, 148 ms | 289, 280 ms |
| Cores for the full load, alternating | 4.86, 4.58, 5.06 | 4.18, 4.79, 4.27 |
| Simulation: envelopes/s and syncs/s | 2,512 and 880 | 1,483 and 241 |

The profile is now flat: apply 15%, scheduler 15%, gRPC reads 12% and writes 8%, the loop 10%, `fdatasync` 7%.

- **Failed: delaying every small command (d1793aa).** A sequential client got five commands a second, and
  a model test took 330 s instead of 47. Since 3f242f5 only commands of alternating sites use up the burst,
  which costs no measurable CPU time (1.29, 1.28 and 1.11 cores without that condition).
- **Not kept: relays and commit indexes every 200 ms too.** It saved 14% of the envelopes in the simulation,
  but visibility p99 was 643 ms against 476 ms (one run each; 242 ms before), and a learner's normal lag would reach the
  400 ms at which lookups are forwarded.
- **Not built:** lazy syncs and acknowledgements at the three distant voters. By count, they would remove
  under half of the remaining syncs and 8% of the envelopes.

## An empty replica at 1000 Mbit/s

The receiver wrote its tables on one goroutine. It now writes six tables of 8 MiB at a time, and
snapshots may take 95% of the sender's link instead of 90%. With three sites, a voter then received
274 MB at a steady 880 Mbit/s (the limiter was still at 90%), and half of that in the next run.

`BenchmarkEmptyReplicaJoins`, seconds from the core's start until it has 6 million entries (2.2 s at the link's rate):

| Machine | One writer | Six writers |
|---|---|---|
| Quiet, alternating | 5.4, 5.3, 5.2 | 5.0, 4.9, 3.9 |
| Shared | 14.3, 6.1, 6.4, 5.8 | 7.3, 4.4, 5.0, 5.1, 7.5, 7.3, 4.0, 4.6, 4.8 |

**The benchmark's share of the link was too high**, as a run with 116% showed: it counted bytes from the
start, but time from the arrival of `access`. With both from that arrival, two runs on the shared machine
gave 82% and 58%, so the target of 80% is not met reliably. The first 1 to 2 s go to the core's start,
the peers' reconnection and its admission as a learner.

The transfer needs about five cores, so it follows the machine's load. Its profile: zstd at the sender 36%,
writing tables 16%, the sender's scan 10%, decompression 4%.

## Undeclared thin links

The earlier miss of 1.34 s was the mild case. When a voter at 20 Mbit/s led the rescanned shard, every
change of that shard took 5 s for the whole rescan: the publisher's window of 2 MiB goes to six followers.

| Change | Result |
|---|---|
| A leader whose entries commit over 1 s late hands its groups over | The slow period ends after about 5 s, the time to send the backlog. The slowest change afterwards was visible in 0.92 s |
| Replicas measure their lag at each heartbeat during a rescan | Visibility p99 0.98 s in one run in which no thin site led that shard |
| A follower that is over 1 s behind does the same as such a leader | Added because the shards that thin followers led had a p99 of 2.2 s; not measured by itself |

**The target is still missed** when a thin voter leads the shard: p99 was 4.6 s over a rescan of 2 million
files, all of it from the first 5 s. Only knowing the rate beforehand avoids that, and `--link-mbit` gives
it. A probe at start-up was rejected without a trial: TCP's slow start takes as long for 512 KB over
60 ms as a link of 20 Mbit/s does.
