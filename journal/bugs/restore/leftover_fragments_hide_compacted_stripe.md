# Leftover fragments hid a compacted stripe from a restore

**Found by.** An independent test of the restore fixes (a model). A regression from the recovery of compaction targets.

**How it showed.** One store was down and one disk of another site absent during a merge. After the restore of an earlier
backup, the merged files were lost, although the target was complete (G3, P137).

**Cause.** Stores list stripes, not fragments. One with a single leftover fragment counted as a whole group, so the source
seemed decodable, and the restore did not look for its target.

**Fix.** A stripe may be deleted if it has fewer holders than groups and a store lacks it on a working disk. Its references
move to a target that has enough holders to decode, and has either more than the source or no such sign of deletion.

**Cost.** None measured. If no target exists, the check for `--allow-data-loss` still counts stores (read, not reproduced).

**Test.** `TestDeletedStripeDiffersFromAMovedOne`, and the script `leftover_fragments_hide_compacted_stripe`.
