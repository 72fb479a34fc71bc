# A project's protect accepts another owner's copy that was released during the uploads

**Found by** a review of the client (a model), and then reproduced.

**How it showed.** While the caller's file was uploaded, another owner ran `unprotect` on a file of the project.
`protect PROJECT:` exited 0, although the project was at no time saved whole.

**Cause.** The client checked other owners' copies only before the uploads.

**Fix.** It checks them again after the last agent has verified its own.

**Cost.** One more listing of those collections.

**Tests.** `TestRegions//another_owner_releases_a_copy_during_the_upload`,
`test/reproductions/loss/project_protect_accepts_foreign_copy_released_meanwhile.py`.
