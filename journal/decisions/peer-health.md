# One record of peer health

At 35c7da3 six clients each kept their own table of slow or failed peers, with their own expiry, load counter,
lock and comparison. `internal/network/peerhealth` now holds those parts: a penalty with a severity and an
expiry, the load, the time of the last answer, the order of candidates, the latency average with its hedge
delay, and the extrapolation of a transfer's rate. No threshold changed, so no failure case was timed again.

## What each caller still decides

| Caller | Peer | Penalty | Load | Ends early |
|---|---|---|---|---|
| `fetch/stripereader` | Store | 20 s after an error, or a read that lost to its hedge | Bytes, only among penalized stores | Never |
| `fetch` | Agent | 30 s after a request found it unavailable | | On a success |
| `keyclient` | Key holder | 30 s after an error or a stall; 1 h after a wrong partial | Calls | Never |
| `coreclient` | Core | 1 s after `Unavailable`; unreachable until a probe succeeds | | Never |
| `agent/protect` | Site | 5 min, with its slowdown against the stripe's median | | When it is in the faster half |
| `store/rebuild` | Site | None | Bytes | |

One policy for all six was considered and not built, because each difference has a cause:

- **Load.** Healthy stores stay in index order, since data groups need no decoding. Key holders and the sources
  of a repair are interchangeable, so they are shuffled and then chosen by load, in one atomic step.
- **Replacing or extending.** The latest observation of a store is the best one. A holder's hour for a wrong
  partial must outlast a later timeout's 30 s, so `keyclient` only extends penalties.
- **Duration.** A retry at a core costs one call. A retry at a slow site costs sending a group again.
- **Unreachable cores have no expiry.** A background probe is cheap, and spares a user's call the 2 s timeout.
- **Repair has no penalty.** It records a failure for one group of one stripe, because a damaged group says
  nothing about the site's other groups.
- **Hedge delay.** Only the stripe reader measures latency. A holder's reply time grows with the batch, so
  `keyclient` keeps the initial delay of 1 s, and counts any answer of that holder as a sign that it is up.

## Detectors that answer other questions

These decide that one request has stalled, or agree on a fact. They order no client's candidates, and stay apart.

| Where | Question | Why it cannot use the shared record |
|---|---|---|
| `fetch/silence.go` | Has this response stalled? | Its timer runs only during waits for the network, and is extended while the agent's other responses flow |
| `protect/monitor.go` | Is this upload slower than the others of its stripe? | Socket buffers hide progress from a sender, so it asks the store. It compares with the median, since all share one uplink |
| `coreclient` probes | Is the core alive during a long call? | A call has no expected duration |
| `core/federation/detector.go` | Is a site down for everyone? | The result is committed to the log and starts repairs, so it must discount the leader's own pauses |
| `consensus/protocol` | Which voter should lead, or serve a learner? | It is deterministic: it counts ticks and reads no clock |

## Differences from 35c7da3

- A fetch that waits for an agent's window gives up on another job's failure only while that penalty lasts. It
  used to do so after the 30 s too.
- Repair added twice its buffer bound to the cost of a failed group. A site's load never exceeds that bound, so
  comparing severity first gives the same order.
