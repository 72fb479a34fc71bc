# A project's protect succeeds although an earlier stripe has lost a site

**Found by** a search for siblings of [large_file_saved_with_degraded_part](../projects-and-snapshots/large_file_saved_with_degraded_part.md) (a
model).

**How it showed.** A site was destroyed between the two stripes of a `protect PROJECT:`, which exited 0. Two further
losses before the repair destroyed the first file.

**Cause.** A project's protect had no final step. Each file was saved, with the full tolerance, at the commit of its
own stripe, and the summary was printed later.

**Fix.** From federation version 3 on, its new copies are [unverified](../projects-and-snapshots/snapshot_accepts_degraded_pin.md). After the last
upload of the last collection, `Apply` verifies that each is fully redundant, and the agent uploads the others again, in
up to four passes. The mark is in the log, so a retry or a later command checks them too. With several agents, the
client has all but the last defer this step, and calls them again. A verification, and now also a snapshot's commit,
first waits for a silent store of these copies to be marked down.

**Cost.** One log entry for each 512 new files, a second listing at all agents but the last, and up to 20 s just after a
failure. An agent of cbb6760 never verifies, so its `protect PROJECT:` uploads its degraded copies again.

**Test.** `TestSavedFilesSurviveTwoLossesBesidesAStoreThatFailedBeforeTheExit`,
`test/reproductions/loss/project_protect_ignores_site_lost_meanwhile.py` and
`test/reproductions/loss/project_of_two_agents_ignores_store_lost_meanwhile.py`.
