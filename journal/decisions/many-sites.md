# Fifty sites

**Problem.** The 32nd site's join cost 211 CPU-s, growing with the cube or faster, and a simulation of 50 sites never came up.

## The simulation

I expected an overloaded leader. The profiles of 50 stuck cores were almost idle, and their logs had only timeouts of the *proxy*.
One process holds both sockets of every simulated connection. A site keeps five to seven to each other site, so 50 sites need about 29,000 descriptors, and the
machine's limit was 20,000. The proxy slept at each failed `accept`, without a message. On packet-level links, which hold no sockets, the same 50 sites came up in 24 s.

`sim up` now refuses such a topology. Sites that do not vote no longer connect their entry lanes, which saves two of seven connections a pair, but not enough
to fit that limit. The others are Raft's control lane, calls between cores, the cores' and the gateways' proofs, and the gateways' query of their log's size.

## The join

A federation that has grown from 14 to 50 sites has 13 keys, and a join reshares each. The issue proposed to reshare them together. That would save round
trips, but none of the arithmetic, and would change the state machine that guards the shares. The work was elsewhere:

| Term, for each key | Before | Now |
|---|---|---|
| Proofs. A holder's shares change three times, and every core then verified all its keys; so did every gateway before an erasure | 10,000 calls with 14 proofs each (counted from the code) | As many calls, and 5,000 proofs in all, plus all keys at most every 5 s |
| kyber evaluates each dealer's commitments at the share index, with 34 full multiplications in constant time | 27.4, 27.4, 27.5 CPU-s | 3.5, 3.6, 3.7 CPU-s |
| All 49 holders dealt, but kyber interpolates only the 17 lowest indexes | 49 bundles in each state that `Apply` rewrites | 17 |

The second row is `BenchmarkResharing` with 49 dealers, with its set-up. `group.go` gives kyber the points of filippo.io/edwards25519, and marks the scalars that `SetInt64` makes,
which are the public indexes. Deciding by a scalar's size would have branched on secrets. The protocol, its checks and its bytes are still kyber's.

The third row changes no share: the dropped deals never entered the result. An attacker with fewer than a threshold of holders still faces one honest dealer.

Together, the 50th site took 44 s and 909 CPU-s on a busy machine, and sites 30 to 32 took 13 s and 151. I did not measure the first and third rows by themselves.

Not done: the calls are still quadratic for each key, so a join is cubic in total and quadratic at each site.
