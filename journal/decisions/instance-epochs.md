# Instance epochs

## Problem

A node was its certificate, so every copy of it was the node. Two copies of a store overwrote each
other's address with every heartbeat, and each took a part of the acknowledged groups. After the clone
stopped and two sites were lost, 6 to 15 of 20 saved files were restored. Two machines with the same
short host name enrolled one agent name, and the gateway relayed to whichever had connected last.

On 35c7da3, `TestClonedStore` finds new fragments on the clone's disks after ten saves, and the second
machine's `agent enroll` in `TestEnrollmentRefusesNameInUse` exits with code 0.

## Decision

One record for each name in `access` holds an epoch and its holder. A claim is a compare-and-set on the
epoch. Every call of a store, gateway or agent to a core waits for the epoch and declares it, and the core
compares it with its replica. None of the three roles has fencing code of its own: each already needs a
core for every upload, deletion, read and key. A process that is refused stops its role and opens the
node again, which closes the connections that clients have cached to it.

| Question | Rejected, by reasoning | Chosen |
|---|---|---|
| Is the holder alive? | A lease. A restart after a crash would wait for it to expire, and a gateway must renew certificates without a majority | The core calls the holder. A process that has exited refuses the connection at once |
| Where is the epoch? | The directory. Every restart of an agent would be sent to every node, and would fail a pending activation | Its own key, at one local read for each call |
| What stops two copies from taking turns? | The probe alone. A waiting clone would take over during the original's next restart | A refused copy records that on its disks. A copy elsewhere whose epoch is behind is refused too |
| An old image has an old epoch too | Refusing it would need an operator after every revert | The holder's own installation may have any epoch, and reconciles |
| An acknowledgement from before a takeover | A linearizable read before each acknowledgement adds a round trip to every upload | The commit finds a group stale if it was placed before the store's last new epoch. A restart therefore costs the groups in flight a second upload |
| Is an enrolment the same agent? | A host name, which is the fault itself | The machine has its configuration or key, or the user passes `--replace` |

## Cost of a restart

From the start of the process after a SIGKILL to its epoch, at five sites with round trips of 40 ms, five
times each on a heavily loaded machine: a store took 183 to 258 ms, a gateway 182 to 209 ms and an agent
161 to 174 ms. That includes starting the process, one linearizable read, one probe and one commit.

## What failed

The administrator first selected a copy by its process's random ID. A refused store opens itself again
after a second, and `status` lags by up to 4 s, so the first test on real processes selected an ID that
no longer existed. A copy is now named by a digest of its installation and its kernel's boot ID.

## A dead store

A dead store blocks the activation, so declaring it lost cannot need a new command. The declaration is an
`update_store` with no address and no disk, which version 1 accepts: every disk has then failed, and a
leader of either version rebuilds the groups. The store's next report undoes it.

## Limits

A clone of a running virtual machine with its memory has the holder's random ID. An agent of 35c7da3
claims nothing: it keeps a newer copy out while it answers, but is not itself kept out, except by a
replacing enrolment, which revokes it.
