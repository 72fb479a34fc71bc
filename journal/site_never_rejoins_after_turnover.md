# A site does not rejoin by itself if every site that it knows has gone

**Open.** **Found by** an independent test of the core (a model).

**How it showed.** One of five sites stopped. Five sites joined, and the other four left. The first started with intact
disks, and stayed lost; `site resume` and its users' reads exited with code 4. No data was lost.

**Cause.** A site trusts only the authorities in its cached directory, and takes a newer directory only from one of them.

**Why it is open.** The present sites could call it, but hold nothing with which it could safely authenticate them.

| Option | Why not |
|---|---|
| Accept a directory that comes with the history secret, as `ReportVoterSet` does for a sole voter | Every departed or expelled site has that secret, and so has one discarded metadata disk. Each could then give any site that is cut off a forged directory, and act as its peers |
| Refuse the last `site leave` | It stops a departure for as long as another site is absent, and does nothing for destroyed sites. The only way past it, `site declare-lost`, leads to the same state |
| Have each admission signed by its approvers, and present the chain | Sound, but a new protocol and stored format. Existing admissions have no signatures |

None of them was built.

**Remedy.** An administrator supplies the trust. A core starts from the newest copy of `admitted-sites/`, so that of a
present site lets it return. With that one step added to the script, the site was up and its user read the saved copy.
The runbook has the step.

**Test.** `test/reproductions/hang/site_never_rejoins_after_turnover.py`, an expected failure.
