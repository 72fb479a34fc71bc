# A confirmation by an earlier client serves excluded files

**Found by** an independent test, with the script `v4_client_confirmation_serves_excluded_files.py`.

**Symptom.** Under version 5, after `restore confirm` by a client of 359f116d, a reader fetched an excluded file.

**Cause.** The client had to request the wait for a scan.

**Fix.** The core sets `awaits_scan` unless the request has it. Only `--without-agent` sends it.

**Cost.** The `--without-agent` of an earlier client does not end the readers' wait, so that needs a client of this release.

**Test.** `TestReadersOfAConfirmedCollectionAwaitItsScan`. The current client sends the same request as the earlier one.
