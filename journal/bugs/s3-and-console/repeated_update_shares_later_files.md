# A reload of the console's update shares the files that were created since

**Found by** an independent test of the console (a model).

**Trigger.** An owner submits **Update project**, creates a file, and reloads the result page.

**Got.** The repeated POST ran a second update, and members could read the new file.

**Cause.** A form's command ID and read indexes stop it from undoing a later change. An update of new files undoes nothing.

**Fix.** The session records each update form that has succeeded, and refuses it from then on. Sessions are in the
gateway's memory, and a form works only in its session, so no restart loses the record. Comparing the project's version was rejected: it
stays equal after an update that changed nothing.

**Test.** `TestConsoleUpdatesAndRemovesFiles`.
