# A narrowing that exits 3 makes later protects exit 6

**Found by** an independent test of the clients (a model).

**How it showed.** `run1` was confirmed in one region, and `current -> run1`. `protect survey:current/patients --region OTHER` exited 3.
From then on no new file of `run1/patients` could be saved.

**Cause.** The rule begins before the scan, which finds nothing beneath a link. It stayed pending, and later protects took the link for
one that had replaced the parent of a restricted path.

**Fix.** The agent refuses a path [without copies](saved_path_beneath_link_cannot_be_narrowed.md) beneath a link before the
rule begins, and names the link. If the file system does not answer
within 5 s the rule begins regardless, as it did before, since moving saved data needs no original.

**Not chosen.** Cancelling the rule after the scan would also cancel that of an interrupted narrowing whose directory has since
become a link.

**Tests.** `TestRegions//a_narrowing_beneath_a_link_leaves_no_rule`,
`test/reproductions/hang/failed_narrowing_through_link_blocks_protect.py`.
