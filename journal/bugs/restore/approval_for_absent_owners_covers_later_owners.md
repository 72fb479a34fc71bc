# An approval for absent owners covers later owners

**Found by** an independent test, with the script `approval_for_absent_owners_covers_later_owners.py`.

**Symptom.** The last approval also transferred a collection that the first approver had never seen.

**Cause.** An approval stored only its selector, and the last one evaluated it.

**Fix.** From version 5, an approval stores the absent owners that its command listed. A name needs a key threshold of approvals that have its owner.

**Cost.** Approvals that are pending at the activation must be repeated.

**Test.** `TestApprovalCoversOnlyTheOwnersThatItsApproverSaw`.
