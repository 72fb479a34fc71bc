# Splitting the state machine of `durability`

**Problem.** One package had 81 files, and one struct, `transaction`, had 143 methods. Nothing stopped the code of
repairs from reading snapshots, and every change met every other in the same directory.

**Method.** A type-checked script assigned each declaration to a layer and listed the references that pointed upwards.
The first cut had 20. Moving 15 declarations removed all of them, so no interface or callback was needed.

| Package | Its `Transaction` adds |
|---|---|
| `keyspace` | The writer, the entry, the header and the site table |
| `stripestate` | Disks, manifests, repairs, the deletion queue |
| `contentstate` | Sessions, copies, blobs, snapshots, holds, regions, compaction |
| `recovery` | No type: it uses that of `contentstate` |

**Where the cut differs from the first plan.**

- The recovery of compacted stripes stays in `contentstate`. It is a compaction's switch with other inputs, and moving
  it to `recovery` raised the names that cross a boundary from 141 to 194.
- The deletion of a stripe and the confirmation of deletions are in `contentstate`, because they keep the summaries and
  traces of regions. So is the synchronization of sites, which records region exclusions.
- The names `stripes` and `content` would have collided with local variables and with `format/content`.
- Tests that drive `Apply` stay beside it. Each of them passes through all layers.
