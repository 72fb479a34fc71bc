# A repeated `site replace-authority` locks the only site out

**Found by** an independent test of the operator's tools (a model).

**How it showed.** In a federation of one site, two requests were made and the first was approved. `--install` then
always exited 4.

**Cause.** The fix of `replacement_reuses_authority_of_abandoned_request` asked a core about the newest candidate first,
and stopped when none answered, although the cached directory listed the earlier one.

**Fix.** A candidate in the cached directory is installed unless a core confirms a newer one within 5 s.

**Test.** `TestEarlierAuthorityRequestIsInstalledWithoutACore`.
