# A transfer to a contributor permits guests

**Found by** an independent test, with the script `transfer_to_contributor_permits_guests.py`.

**Symptom.** A project's owner transferred it to a contributor, and could then create a guest for that contributor's files.

**Cause.** Owning the project counted as consent, and a transfer needs no acceptance.

**Fix.** From version 5, that default applies to a new guest only if the project was created under version 5 and has never been transferred.
Comparing the owner with the creator was rejected: another owner can appoint a manager, and transfer the project back.

**Cost.** After a transfer, the owner runs `guest allow` once before managers create guests.

**Test.** `TestTransferPermitsNoGuestOfAManager`.
