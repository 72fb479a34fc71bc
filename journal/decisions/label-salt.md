# A salt in the label of a blob

## Problem

TDH2 capsules are publicly verifiable: the proof in a capsule checks against a label without any share. A blob's label
had the collection, the content hash and the record ID, and only the hash is hard to know. A reader can get the capsule of
an earlier version or of a neighbour, since stores authorize a whole stripe. That reader could confirm guesses of the
content offline. We found this while writing the argument in `docs/keys.md`, and first listed it as a limit.

## Options

| Option | Result |
|---|---|
| Remove the hash from the label | Holders would have to look up which blob a capsule belongs to, and trust that lookup instead of the capsule |
| A random salt | Regeneration needs it, so the stripe's items would have to keep it after the blob is gone |
| 12 bytes of F(R, "L") | Chosen. The owner derives it for regeneration, and compaction keeps R |

Holders do not compare the salt with the state. It hides the label and authorizes nothing: the capsule still binds the
hash, and the core still authorizes that hash.

## Cost

The items of a commit are stored as they arrive, so a salt within them would have been stored twice. The log command
carries the salts beside the items, and only the blob's header keeps one: 14 bytes per blob with its tag and length,
computed and not measured. The payload does not grow.

Labels of format 1 [got a salt later](../bugs/projects-and-snapshots/unsalted_capsule_confirms_guesses.md).
