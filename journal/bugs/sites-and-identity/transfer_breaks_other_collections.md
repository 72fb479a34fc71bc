# A transferred collection broke its agent's other collections

**Found by.** An independent test of sharing (a model).

**How it showed.** While a transferred directory kept changing, 48 of 67 `publish` calls for another collection failed.

**Cause.** The core refused each batch of the transferred collection, which ended the epoch that all collections share.

**Fix.** Once the next epoch has shown the new owner, the agent sends no batch for that collection. Stopping its monitor
was rejected, because nothing would restart it after a transfer back; instead each round reads the collection first.

**Cost.** One linearizable read for each round of a transferred directory that changes.

**Test.** `TestTransferredCollectionSendsNoBatchUntilItReturns`.
