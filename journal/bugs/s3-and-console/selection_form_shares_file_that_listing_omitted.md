# "Share selected" shares a file that its listing omitted

**Found by** an independent test (a model), with the script `selection_form_shares_file_that_listing_omitted.py`.

**Symptom.** The owner listed a directory, saw one file, and shared the directory. A member then read a second file, which the index
had lacked because it had just been written. A file that was moved in with an old mtime was shared too.

**Cause.** The form was bound to its listing only by mtimes, but the listing does not scan, and the addition does.

| Option | Assessment |
|---|---|
| The listing's log index | Entries have none, so any change in the collection would refuse the form |
| A scan before each listing | It makes browsing wait for the agent, and misses what is moved in afterwards |
| The count and size that the page shows | It misses a replacement of equal size |
| **A digest of each row's paths and hashes** | Chosen. It is a sum, so the cached totals of directories carry it |

**Fix.** The page has the digest of each row. The core compares it with the view from which it pins, after its scan. The check of mtimes stays,
because it names the file.

**Cost.** A count of totals takes 34 ns more for each file, the page 22 bytes for each row, and the addition reads the selected entries twice.

**Limit.** Only the mtimes are checked for a directory whose totals missed the page, or at a core of 359f116d.

**Tests.** `TestSelectionFormRefusesAFileThatArrivesWithAnOldMtime`, `TestSelectionFormIgnoresChangesOutsideTheSelection`.
