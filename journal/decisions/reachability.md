# What counts as reachable

35c7da3 believed heartbeats, one observer and typed addresses. `test/reachability` fails on it as follows:

| Test | On 35c7da3 |
|---|---|
| `TestLeaveNeedsReadableStoresAndReachableSites`, without its wait for the warning | `site leave` moves the group to a blocked store and exits 0 |
| `TestBrokenLinkToTheLeaderChangesNothing` | The separated site stops being `up` |
| `TestSiteThatSeldomRunsIsLost` | Not lost after six outages; now lost in the third |
| `TestMistypedAddressIsNotRecorded` | `site set` exits 0 |
| `TestMostSitesMoveTogether` | The majority does not return |

## Store probes

| Question | Options | Choice |
|---|---|---|
| Connection | A pooled one saves the handshake, half of a probe's bytes. A stateful firewall lets it continue after the port is closed | A new one for each probe |
| Response | The cell would give any core ciphertext, also outside its legal region, and no core could verify it: manifests hash whole fragments | The store verifies the cell and sends 4 KiB of zeros |
| Record | A second flag would have to be tested wherever `down` is | `unreadable` holds `down` set, so placement did not change |
| Damage that a probe meets | Queueing a correction would find it a little earlier than the scrub | It only fails that probe |

A probe sends 2,158 bytes and receives 6,154. Fourteen idle sites, counted at the simulator's proxies for 30 s,
once each, without TCP and IP headers:

| Cores | Stripes | Mean sent per site | Busiest link, either direction |
|---|---|---|---|
| Without probes and voters' reports | 101 | 7.4 kB/s | 9.9 kB/s |
| With them | 1 | 15.8 kB/s | 20.6 kB/s |
| With them | 101 | 18.4 kB/s | 24.2 kB/s |

They add about 11 kB/s, or 0.009% of 1 Gbit/s; 13 probes in 10 s predict 10.8 kB/s. A probe's size does
not depend on the number of stripes. The 2.6 kB/s between the last two rows
were not examined. The effect on the turnaround was not measured.

## The end of a leave

The log does not say which groups a drain moved. A list of their targets in the site's record would need
version 2, and a second rule for drains that began before it. So every store that holds a group must be read
after the leaving site became empty. The cost is that an unrelated store that is down delays a leave, as a
key holder that is down already does.

That check alone came too late. A move deletes its source, and a store whose port had closed in the 35 s
before a drain still received groups. So during a drain the scheduler also withholds every store that has not been
read since its start. That delays the drain, and any repair at that moment, by one probe interval.

## Who decides that a site is down

Each voter reports which cores echo its Raft pings. Being heard was not enough: a core behind a closed port
still sends. For the same reason, a lost site returns only if a connection to it succeeds. Otherwise it
would return and be lost again every 10 s.

The log keeps recent outages. "Over one grace period of downtime in two" is the same as summing outages
backwards until one grace period of uptime lies between, which needs no sliding window. Outages within a
sixteenth of the grace period are merged, so at most 66 are stored; a property test compares the result with
the definition. A recorded outage includes the 10 s before it was noticed. Without them, a site that runs
for 2 s in every 22 would be down for less than half of the time.

## Changed addresses

| Option | Verdict |
|---|---|
| Test the address at the site's own core | Accepts a loopback or private address, so the other sites test it |
| Test only | Fixes the typo, but not three of five sites that move before they record it |
| A core records its `advertise_address` itself | Still needs a majority, and would revert a `site set` whose configuration was never updated |
| Cores exchange addresses outside the log, and the dialer redirects | Chosen. A certificate proves the address, so nobody has to trust the sender |

If every core moves, no process knows a working address, and `FEDSTORE_CORE_ADDRESSES` supplies one. It is
an environment variable because profiles need it too, and 35c7da3 refuses unknown configuration keys.

## A broken link between two leaders

`TestBrokenLinkToTheLeaderChangesNothing` failed once: the separated site happened to lead the durability group. That
leader saw no change of the directory, and the access leader saw none of the durability group, so its `status` listed a
lost site as up. Any core now copies a directory that the leader has left for 5 s, and `status` takes a site's state from
the newer of the two. The first change alone did not pass the test, and has no test of its own. The test now separates the
durability leader when that is another site.
