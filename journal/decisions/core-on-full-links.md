# The core on full links

With all owners at work, [lookups timed out](../bugs/overload/lookups_time_out_on_full_links.md), [grants took 15 s](../bugs/overload/grants_queue_behind_manifests.md)
and [leaders kept moving](../bugs/overload/leaders_follow_queueing_delay.md).

## Method

14 sites on packet-level links of 200 Mbit/s, 40 ms and 0.02% loss. Each site sent on 520 plain CUBIC connections, which gave round trips of 200 ms and
2 to 5% loss, as the uncoordinated jobs had. `bench index` ran beside them for 20 s after 8 s of warm-up, with 20,000 lookups/s and 5,000 changes/s.
The machine had a load average of 230 to 330, which inflates every latency. So a patched build also counted the lookups that the local replica passed on.

## Where Raft's bytes go

Without other traffic, a voter sends 4 to 8 Mbit/s and a learner 0.7. So Raft takes at most 4% of a link, and compression or fewer heartbeats
could gain little. The limit was each single connection: `ss` showed windows of 3 to 10 packets, or about 0.3 Mbit/s, and up to 330 kB unsent.
One shard needs 0.45 Mbit/s. A job of 40 files adds 11 kB to `durability`, so 2,016 jobs send 22 MB to each replica.

## Each change

| Build | Lookups passed on, of 560,000 | Failed requests | Lookup p99 | Change p99 |
|---|--:|--:|--:|--:|
| Before | 218,000; 183,000 | 42,000; 20,000 | 10 s; 10 s | 10 s; 10 s |
| BBR, and a connection for each lane | 65,000; 66,000 | 0; 3,300 | 7.1 s; 9.7 s | 2.7 s; 2.5 s |
| All changes but BBR | 42,000 | 1,900 | 6.1 s | 10 s |
| All changes | 0; 0; 0 | 0; 0; 0 | 83; 31; 72 ms | 2.2; 2.2; 2.3 s |

Neither half suffices. With BBR a retransmission still holds a shard back for over 400 ms, and without it the lag grows until the 15 s after
which a lookup needs a majority. The remaining p99 does not come from the link; the target of 20 ms needs an idle machine to be judged.

A grant had a median of 0.7 to 0.9 s and a 90th percentile of 1.0 to 1.3 s in every build: it takes about four round trips, and this load has no manifests.

With a leader of two groups cut off in the middle, the other sites' grants took at most 1.6 s, 539 lookups were passed on, and there were 4 handovers. 3,950 requests
failed, which equals the changes of the site that was cut off.

## What lookups give up

On a congested link, a lookup can miss another client's change for 4.4 s instead of 0.4 s. After a forwarded lookup has timed out, lookups stay local for 10 s at any lag,
until the shard is 15 s old and needs a majority. A review by a model checked this against the promises:

| Promise | Result |
|---|---|
| A client sees its own writes | Holds: `min_positions` is awaited or forwarded before the choice of replica. That wait can take 4.2 s instead of 0.3 s before it forwards |
| Access decisions | Hold: only index shards have the longer limit, and authorizations and refusals are linearizable |
| No older answer without a loss | [Was broken](../bugs/stale-replicas/lookups_go_back_after_one_timeout.md) during the 10 s |
| The staleness is an upper bound | [Was broken](../bugs/stale-replicas/staleness_is_measured_after_the_read.md), also in 359f116d, for a replica that caught up during the read |

The table above was measured before these two fixes. Its last row forwarded no lookup, so the first fix cannot change it.

## Options for the lanes

| Option | Result |
|---|---|
| BBR at any rate | Not built: [ten such connections starve other traffic](multipath.md), and a rescan has six. So a lane returns to the system's algorithm above 8 Mbit/s |
| A multipath session | Not built: it yields to a queue that others keep full, and then sends on one connection |
| A connection for each shard | Not built: a voter leads one or two, so it at most doubles the rate |
| Envelopes striped over several connections | Not built. It needs sequence numbers in the protocol, but no kernel module. It is the next step if sites cannot load `tcp_bbr` |

Learners pull the entries of `durability` once those take 2% of the leader's link. The leader then sends 6 copies instead of 13
(`TestSteadySmallManifestsLeaveTheLeaderOncePerVoter`), and a learner gets each entry one hop later.

## What the limit on groups costs

The limit applies [from federation version 5](../bugs/upgrades/leaders_alternate_between_releases.md). The mean commit latency from all 14 sites, in the consensus simulation:

| Round trips | `access` and `durability` | Index shards |
|---|--:|--:|
| 10 to 60 ms | 79 ms, unchanged | 72 ms, unchanged |
| 20 ms to two sites, 150 ms between all others | 44 ms, unchanged | 44 ms before, 155 ms after |

**A mistake.** A founder that exceeded the limit handed over `access`, the first group to be ready, in 5 of 24 starts. A test that depends on the latency of a
revocation then failed. A well-connected leader now hands over its shards first, and the test passed 40 of 40 times.

## CPU time

Under 100 owners at each of five sites, a core used 0.4 to 0.7 CPUs, and its profile was flat: `Apply` 15%, lookups 7 to 12%, authorizations 5 to 9%.
With 14 sites, decoding the site table is 60% of the `Apply` of `durability`; it is not cached there.

Three alternating runs against 359f116d, at a load average of 260 to 730, showed no difference beyond the noise:

| | 359f116d | After |
|---|--:|--:|
| An idle core, ms of CPU time each second | 40, 27, 37 | 39, 37, 39 |
| All cores under `bench index`, CPUs | 3.5, 2.5, 3.7 | 3.4, 2.6, 4.1 |
| The same, with stores, gateways and agents | 3.8, 2.7, 3.9 | 3.6, 2.9, 4.3 |

In the second run after the change, at a load average of 730, 14,000 requests failed, with a change p99 of 10 s. Its logs were not kept, so the cause is unknown.
