# `archive` of a link kept its target shared

**Found by.** An independent test, with the script `archive_of_link_keeps_unnamed_files_shared.py`.

**Symptom.** After the archive of a link to `../..`, readers got every file that the owner had deleted since.

**Cause.** Holding the targets of links gave them the same records as named files.

**Fix.** Targets are [held, but not listed](../../decisions/archive.md), and warnings name them.

**Cost.** Such an archive needs version 5. A target's hold outlasts the release of its link.

**Test.** `TestArchiveSharesALinkTargetOnlyIfItIsNamed`.
