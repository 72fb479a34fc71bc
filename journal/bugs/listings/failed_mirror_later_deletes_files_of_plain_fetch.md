# A failed mirror later deleted the files of a plain fetch

Found by an independent test, `failed_mirror_later_deletes_files_of_plain_fetch.py`. A refresh deleted files that it had never
written.

**Cause.** The intent to write a file was recorded before its transfer and outlasted a failure. Any later file with that hash
counted as the mirror's.

**Fix.** A file's intent is recorded once its content is complete. A run that ends, and a plain fetch after a killed one, drop the
intents whose paths lack such an entry.

**Cost.** One sync of the state for each batch of files, instead of each job.

**Test.** `TestMirrorOwnsNoEntryThatItOnlyPrepared`.
