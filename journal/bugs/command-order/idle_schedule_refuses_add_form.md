# An update of other paths refuses an add form

**Found by** an independent test.

**How it showed.** A schedule updated a project without differences, and "Add files" for another directory answered 409.

**Cause.** A prepared addition checked the root "add" key, which every update marks against late removals.

**Fix.** It skips that key. The "update" keys still fence it against an update of its own paths.

**Tests.** `TestPreparedAdditionIsFencedOnlyByChangesOfItsPaths`, and the script `idle_schedule_refuses_add_form.py`.
