# The lookup of a moved agent ends the download of a changed project

**Found by** a tester (a model), with the scripts `agent_restart_breaks_archive_of_updated_project.py` and `agent_outage_fails_fetch_of_changing_project.py`.
A regression of 4f13690c.

**Symptom.** An agent is down for 15 s, and a member adds an unrelated file. A console archive fails with 409. A fetch exits 5 after several additions.

**Cause.** A job that waits for an agent refreshes its listing to learn of a move. Every refresh ended the transfer if the project had another version.

**Fix.** Only a refresh after a source's refusal or an unavailable copy does that. The core refuses the pinned listing of a changed project,
so `lookUpAgents` then takes the agents from the name's record.

**First attempt.** 4e4be07c only ignored the version's error, and so no longer followed `publish --move` from a stopped agent once the project had changed.
A fetch with `--timeout 40s` ended 39 s after the move, and now ends after 3 s (one run each).

**Cost.** One `GetName` call in every eighth pass of a job that waits for an agent while its project has another version.

**Tests.** `TestAgentLookupDoesNotEndTheFetchOfAChangingProject`, `TestFetchOfAChangedProjectFollowsACollectionToAnotherAgent`.
