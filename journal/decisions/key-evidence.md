# Evidence of key shares, and more than one key

## Problem

The `access` group listed the holders of a key, and everything else believed that list. Nothing asked
whether a holder ran or still had its share. And the key of the first five sites served for ever, so
the threshold that `status` showed was not the one that protected the data.

The tests in `test/keys` fail on 35c7da3 as follows.

| Case | On 35c7da3 |
|---|---|
| Three of six gateways are killed | `protect` prints "Saved" and exits 0 |
| A share file is replaced | Its blocks still hold the old share |
| Five of six holders go back one epoch | A durable read exits 4 after a minute: "1 of 6 key holders answered" |
| A seventh site raises the threshold to 3 | The next stripe's capsule is under the founders' key |

## Where the evidence lives

| Option | Verdict |
|---|---|
| Holders log a proof periodically | Not built. It adds entries for ever, needs version 2, and a logged proof is stale by its period |
| Each core polls every 2 s | Not built. It costs sites² × keys proofs per round, and a killed gateway still counts for 2 s |
| Each core keeps one delayed call open to each holder | Chosen. A proof every 10 s, a change at once, and an exit ends the call |

At 5 of 14, one proof has 461 bytes, and making and verifying it took 0.78 to 0.80 ms on a loaded machine.
With four keys, that computes to 2.6 kB/s of proofs in each direction and 0.5% of a CPU for each site,
whatever the number of stripes.

A holder that needs to erase collects its own proofs. That is rare, needs no message from a core, and
cannot rest on old evidence. Counting only "all holders that are not lost" was not enough: with all but
one lost, that one would erase an epoch that the lost sites' disks could still complete. So a threshold
is required as well.

The holder derives the test capsule from the challenge. If the caller sent a capsule, the call would
need the same care as a decryption.

A proof from memory would have passed with the file deleted, so the holder reads the file first, and
writes it again if it differs. A gateway that cannot write to two disks used to fail every attempt for
ever; it now gives no proof, and is left out like a dead one.

## Earlier epochs

The first plan kept superseded epochs in the state until their erasure. That does not cover the
reported case, in which the disks go back after a correct erasure. But a stored share contains its whole
epoch, so a proof carries it. The core offers readers the newest epoch with a threshold of proofs, which
also serves 35c7da3 clients, and the command that opens an attempt names it as the source.

A reader used to move to a newer epoch once two holders named it. At a threshold of three that could
leave the only usable epoch, so it now takes a threshold.

## Several keys

- One attempt at a time, for one key. Thresholds 2 to 5 give 14 sites at most four keys, so parallel
  attempts would save seconds. The coordinator no longer opens an attempt that has to wait for a holder,
  because it would block the other keys.
- A key's ID is its first epoch number, which a restore does not repeat. The first key is 0, which is
  what a manifest of version 1 says.
- The reservation names the key, not the commit. Version 1 has no byte counter, and a migration would
  scan all stripes. With the reservation counted, the first key's bytes are exactly the sites' usage
  less the other keys' counters.
- Reservations wait for the new key. Otherwise a save in the seconds after a join would be under a lower
  threshold than `status` shows.
- A 35c7da3 client uses the last page's epoch for a whole job. Always sending the first key would leave
  it nothing to read in a federation founded with seven sites. Sending each page's own key would make
  old files fail after a page of new ones. The core sends the lowest key of the fetch so far.

## Not done

The core verifies the pack capsule only. File capsules are in the payload, which it never sees; the
seed yields every record's key, so the owner does not depend on them. Verification shows that the
capsule is intact and made for that key and stripe, not that the writer encrypted with the seed in it.

Existing copies are not moved to the new key. That needs every byte to be encrypted again.
