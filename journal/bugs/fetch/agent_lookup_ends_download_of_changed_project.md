# The lookup of a moved agent ends the download of a changed project

**Found by** a tester (a model), with the scripts `agent_restart_breaks_archive_of_updated_project.py` and `agent_outage_fails_fetch_of_changing_project.py`.
A regression of 4f13690c.

**Symptom.** An agent is down for 15 s, and a member adds an unrelated file. A console archive fails with 409. A fetch exits 5 after several additions.

**Cause.** A job that waits for an agent refreshes its listing to learn of a move. Every refresh ended the transfer if the project had another version.

**Fix.** Only a refresh after a source's refusal or an unavailable copy does that.

**Cost.** Once the project has changed, a running transfer cannot learn that a stopped agent's collection has moved, and waits for its timeout as in 359f116d.

**Test.** `TestAgentLookupDoesNotEndTheFetchOfAChangingProject`.
