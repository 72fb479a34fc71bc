# Self-verifying blocks, and a relay that does not terminate TLS

Three choices were made on paper before any code, because every data path depends on them.

## Each block carries its Merkle path

**Problem.** A reader must verify every byte before releasing it, for ranges too, from the origin
or from fragments, and must be able to switch source in mid-file. The starting design used Bao
slices, in which parents precede their children in one sequential stream.

| Option | Overhead (calculated) | Cost |
|---|---|---|
| Bao slices | 0.02% | The decoder is sequential and stateful. A range from fragments needs the outboard stored in the stripe, and a second read to get it |
| Trust AES-GCM alone on the durable path | 0.006% | A range is checked against the writer's key, never against the indexed hash |
| Merkle path with every 256 KiB block | 32 B per tree level: 0 up to 256 KiB, 0.17% at 4 GiB, 0.27% at 1 TiB | The overhead |

**Choice.** The path. Blocks verify alone, on any core, in any order and from either source, so
resuming, failover and parallel verification need no extra mechanism. It raises the floor of the
turnaround ratio from 1.083 to about 1.085. The root is still plain BLAKE3.

## The gateway routes on SNI and splices

Agents only dial out, so the gateway must carry their traffic. Terminating TLS there costs a
decryption and an encryption per byte, and a second protocol for forwarding the reader's identity.
Routing on the ClientHello's server name to a connection that the agent opened earlier costs neither,
adds no round trip, and keeps TLS end to end. The agent authorizes each request itself.

## A group lives on one store process

The starting design let a group's fragments span the stores of a site. That needs store-to-store
fragment traffic on every write, read and local repair. The promise is about disks and sites, so a
group is confined to one store. The price: the loss of a whole store machine is repaired across
sites, and a site of several small stores gets a narrower local code.
