# A project's transfer revives a refused guest

**Found by** an independent test, with the script `project_transfer_revives_refused_guest.py`.

**Symptom.** A guest that was refused after its collection's transfer read again once the project went to the same owner.

**Cause.** Only `guest create` checked that the project had its original owner.

**Fix.** Each request checks it too, unless the project's `owner_start_index` is 0, which keeps the guests of an upgraded project.
That index is also 0 after a transfer to a manager whose grant precedes version 5, or one that a restore has repeated. Both set `was_transferred`, which ends that exception.

**Cost.** After a transfer, the existing guests of managers need the owner's `guest allow`.

**Test.** `TestProjectTransferRevivesNoGuest`, `TestGuestOfAnUpgradedProjectNeedsTheConsentOfItsNewOwner`.
