# A save counts a voter whose disks hang

**Found by** an independent test: `protect_counts_voter_whose_disks_hang`. `protect` exited 0, and the loss of two other sites then left no majority.

**Cause.** The mirror drops a hung disk only while another works, so the core kept reporting two disks in its heartbeats.

**Fix.** A replica whose log write has been pending for 2 s reports none. After 30 s another site gets its vote, if there is one.

**Cost.** With five voters, a save now waits while one of them takes over 2 s to sync. A hang that begins within 2 s before a commit is not seen.

**Tests.** `TestPeersDoNotCountHungDisks`, and the rows with `h` of `TestPlanVoters`.
