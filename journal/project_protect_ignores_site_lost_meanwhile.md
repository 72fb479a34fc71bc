# A project's protect succeeds although an earlier stripe has lost a site

**Found by** a search for siblings of [large_file_saved_with_degraded_part](large_file_saved_with_degraded_part.md) (a
model).

**How it showed.** A site was destroyed between the two stripes of a `protect PROJECT:`, which exited 0. Two further
losses before the repair destroyed the first file.

**Cause.** A project's protect has no final commit. Each file is saved, with the full tolerance, at the commit of its
own stripe, and the summary is printed later.

**Status: open.** The files have the promised tolerance from their commits, but not from the command's exit. A link or
upload leaves a copy that is already durable to repair, so saving it again needs a stage for projects, which was not
tried.

**Test.** `test/reproductions/loss/project_protect_ignores_site_lost_meanwhile.py`, an expected failure.
