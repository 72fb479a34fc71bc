# Leads: what a restore or its undoing gives back

Models found all of these. The fixed bugs have their own files in `bugs/restore`.

| Lead | Result | Test |
|---|---|---|
| During an undoing, `histories_differ` advises resetting the surviving history | Fixed. No core can tell which history is to stay, so the warning names both procedures | `waitForHistoryWarning` in `test/restore` |
| After `node select`, `duplicate_node` advises stopping the selected copy for 10 s | Fixed. The warning ends once its copy is selected or holds the epoch | `TestClonedStore` |
| A repetition of a completed `replace-authority --install` exits 2 | Kept; the message names that case. The state equals that of a second theft with a forgotten request, where exit code 0 would claim that a stolen authority was replaced | |
| A restore unpublishes a collection that was published again | Kept, by reading. The restored index and options precede the unpublication, and may have files that the later `publish` excluded. A surviving agent publishes it again by itself | `TestCollectionThatWasPublishedAgainIsListedWithoutItsAgent` |
| A revived profile withdraws files from a tag | Open, and nothing was built. A refusal during the suspension contradicts `TestAccessEndsDuringTheSuspension`, since the owner sends the same certificate. A reversal needs a command that returns files to a tag | `TestWithdrawalByARevivedProfileIsReversible` |
| A batch or stripe that was authorized just before `user disable` or `transfer` commits after it | Open, and nothing was built. Batches and reservations carry an index of `access`, which a fence in each affected group could compare. `user disable` would then need those groups' majorities | `TestBatchThatWasAuthorizedBeforeATransferIsRejected` |
| An older backup lacks content that version 3 saved again, compactions by cbb6760, and blobs beyond 1,048,576 ranges | Open, and nothing was built. In the first two cases the sources are deleted, and no store got a copy of the manifest. The third needs a manifest in several messages. `core restore` refuses such a backup without `--allow-data-loss`. Only the first has a test | `TestRestoreFindsContentThatVersion3LinkedToADuplicate` |
| A restore does not notice items that a shard pruned under version 3, or a divergence older than the cores' hashes | Open, and nothing was built. Neither the pruning nor the hashes were stored | `TestProjectIsIncompleteIfVersion3HasPrunedItsItems`, and the last case of `TestLaterCoreThatDiffersAtTheIndexOfTheBackupSuppliesNoGroup` |
