# A restore accepts a backup with deleted stripes while the stores are silent

**Found by** a review of the code (a model), and then shown with real processes.

**Symptom.** With the stores stopped, `core restore` exited 0 without a flag for a backup whose stripe was deleted.

**Cause.** Only a store that answered could show a deletion, and a gateway's answer counted for its whole site.

**Fix.** The restore is refused if the answering stores have too few groups to decode a stripe, and another store of
that stripe is silent. Stores of lost sites and of `--without-site` need not answer, nor any with `--allow-data-loss`.

**Cost.** A restore needs that flag while three or more stores of one stripe are down.

**Tests.** `TestDeletedStripeDiffersFromAMovedOne`, `TestRestoreAdoptsFragmentsAtOtherSites`,
`test/reproductions/loss/restore_skips_silent_stores.py`.
