# A dead store's delayed report undoes `node declare-lost`

**Found by** a review of the code, and reproduced by an independent test of the core (both models).

**How it showed.** A store's last report stalled in a link. `node declare-lost` exited 0, the link recovered, and the disks were
`offline` again. Their groups were not repaired.

**Cause.** The log applied reports in any order, since the next one corrects a late one. A dead store sends none.

**Fix.** From version 3, a report carries its proposer's applied index. It is rejected if the store has since reported, been marked
down or been declared lost. A running store repeats it.

**Tests.** `TestLateReportDoesNotUndoTheLossOfAStore`, and `test/reproductions/hang/delayed_report_undoes_store_loss.py`.
