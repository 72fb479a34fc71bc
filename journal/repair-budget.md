# Keeping repair within the links' budgets

**Problem.** Repair must fill each link's budget without exceeding it, and leave lookups alone. The
current figures are in `docs/performance/repair.md`.

## The budget

At 10 Mbit/s a link ran at 98% to 119% of its budget, and at 123% to 135% for 5 s. I expected the log.
Counting envelopes by lane showed two causes: the log took 180 KB/s of the leader's 1,250, and
linearizable reads took 80 KB/s of every voter, because each regeneration asks five key holders.

| Change | Times the budgets' time | Busiest link; worst 5 s | Lookup p99, before and during (ms) |
|---|---|---|---|
| None (`62e583c`) | 1.29, 1.24, 1.19 | 98%, 105%, 119%; 123%, 130%, 135% | 4.89 to 61.38, 1.84 to 2.69, 1.93 to 5.76 |
| Raft traffic and framing charged; outcomes batched for up to 1 s (`72c6acf`) | 1.26, 1.32, 1.25 | 97%, 94%, 99%; 110%, 110%, 111% | 2.00 to 28.66, 1.75 to 2.67, 1.78 to 2.88 |
| Also one call to the key holders per 400 ms (`03ac8a8`, removed in `1637514`) | 1.35, 1.27, 1.30 | 95%, 94%, 89%; 106%, 108%, 108% | 1.88 to 4.76, 1.80 to 4.60, 2.27 to 27.60 |

The first two rows alternated on a dedicated VM. The three runs with a p99 above 27 ms were those whose
VM waited longest for its host. Nothing was changed for lookups, so their improvement is not established.
Batching the seeds saved 4% of the bytes, but its delay left the links idle.

The peaks that remain, up to 118%, are on downlinks. I attribute them to budget that is acquired when a
request is sent, while up to 64 MiB are outstanding, and to supplied groups, which reach the socket
buffer before their grant. That was not measured.

## Why decoding exceeds k

A decode requests exactly k slices for each lost one. All traffic exceeded that by 22.7 KB a stripe at
1 MiB and by 93 KB at 16 MiB: 18 KB and 0.45%. TLS records account for 0.13%; the rest is requests,
handshakes, the log and heartbeats, which I did not separate. k is this code's floor for data bytes, so
no transport can reach it. Per byte lost from the disks, which includes local parity, it is 7.2.
