# After a restore, one duplicate file makes every `protect` of its collection exit 6

**Found by** an independent test of restores and regions (a model).

**Trigger.** n/ and e/ share one file (LICENSE). n/ is narrowed to north; `core backup`; e/ is narrowed to east;
restore.

**Expected.** the owner can protect again, at least after repeating the narrowing.

**Got.** `protect survey:e --region east`, `protect survey:` and even `protect survey:public` exit 6: "repeat the
narrowing to region "east" after a restore: "e/LICENSE" is already saved in region "north"". `stripe
approve-release` does not help. The agent's record is only replaced by a confirmation, which can no longer begin.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Cause.** The agent repeated a lost narrowing without `can_save_shared_files`, and any refusal of a repetition failed
the whole protect.

**Fix.** It sets the field. A repetition that has no legal placement fails only the unsaved files beneath its paths,
and the targets of their links.

**Tests.** `TestRefusedRepetitionFailsOnlyItsOwnFiles`,
`test/reproductions/hang/restore_with_shared_blob_blocks_every_protect.py`.
