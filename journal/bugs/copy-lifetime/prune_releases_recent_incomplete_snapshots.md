# A prune releases recent snapshots because of one unreadable file

**Found by** reading the keep rules (a model), and reproduced on real processes.

**How it showed.** One `protect survey:` could not read a file. Four later runs of `protect survey:results` exited 0, and
`snapshot prune --keep-last 3` then kept only the last of their snapshots.

**Cause.** A snapshot carries a missing entry over from its predecessor, so all of them were incomplete. The rules counted
only complete snapshots, so that incomplete ones could not displace them, and thus selected nothing.

**Fix.** From version 3 on, each rule selects twice: among the complete snapshots, as before, and among all. Counting all
snapshots instead was dismissed, since failed protects would then displace the last complete snapshot.

**Cost.** A rule of N keeps up to 2N snapshots while some are incomplete.

**Test.** `TestKeepRulesKeepRecentIncompleteSnapshots`, and
`test/reproductions/loss/prune_releases_recent_incomplete_snapshots.py`.
