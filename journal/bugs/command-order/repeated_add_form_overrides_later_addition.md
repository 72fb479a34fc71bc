# Forms share or remove files that their page did not show

**Found by** an independent test.

**How it showed.** A repeated "Add files" undid `project add --snapshot`. A stale selection shared or removed a new file, or
shared with a new grantee. An update differed from its preview.

**Cause.** A form stages its items when it is submitted, so no later change outdated them.

**Fix.** A prepared addition or update also checks grants, and an addition those of its paths. Its form runs once. The core
refuses a file whose mtime lies between the listing and now, and an update whose digest differs from the session's last preview. A
removal's selection carries the version of its listing.

**Open.** A file that is moved into a selected directory with an old mtime is still shared, because the index records no time of
arrival. A count of the files would have refused every directory that an instrument writes next to.

**Tests.** `TestSelectionFormsChangeNothingThatFollowedTheirPage`, `TestUpdateFormMakesOnlyThePreviewedChanges`,
`TestSelectionFormRefusesAFileThatArrivesWithAnOldMtime` (expected to fail), and the script
`repeated_add_form_overrides_later_addition.py`.
