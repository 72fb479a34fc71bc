# Fragments of an undone restore block repairs

**Found by** an independent test (a model).

**How it showed.** A mistaken history had rebuilt a group at a spare site. After the return, every repair of that stripe there failed.

**Cause.** Stores refused to touch any file whose generation exceeds the core's log index, which is meant for a rolled-back log.

**Fix.** That refusal applies only within one history. A file of an undone one is deleted if the manifest's own copy of it exists, and
otherwise kept.

**Test.** `TestFragmentOfAnUndoneRestoreIsNoSignOfARollback`. The script is `undone_restore_blocks_repair_at_its_sites.py`.
