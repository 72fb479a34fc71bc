# A fetch waits silently until long fetches have ended

**Found by** an independent test (a model), with the script `queued_fetch_ignores_timeout.py`. It was a regression of 4de4d576.

**Symptom.** Behind three long fetches, `fetch --timeout 5s` of 60 MB had no byte and no output after 70 s. The wait grew with their sizes.

**Cause.** The core admitted a download of similar size only when another one ended, and the client counted all waiting as progress.

**Fix.** The core tells each waiting download how often the queue has advanced for it. Much smaller downloads that pass it do not count.
The client starts without admission after 30 s, or half of its timeout, without an advance, and after 10 minutes in any case. It still divides the link with the others.
After 5 s it says that it waits.

Two designs were rejected unmeasured. A fixed bound near the timeout would release a whole backlog of small jobs. One more slot every few seconds would ignore `--timeout`.

**Cost.** A backlog whose downloads each take over 30 s, or that lasts over 10 minutes, runs at once, as in 359f116d.
Small jobs keep their gain. With 144 fetches of 1.5 MB at each of five sites of 50 Mbit/s, none failed, and a site sent 1.11 times the need before and after the fix.
It opened 2,078 and 2,035 connections, and took 46.0 and 48.7 s. Each is one run on a busy machine.

**Test.** `TestWaitForAdmissionIsBoundedAndReported`, `TestMuchSmallerDownloadsThatPassDoNotAdvanceTheQueue`.
