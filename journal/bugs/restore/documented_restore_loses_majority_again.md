# Step 4 of a restore resets a voter that the new history needs

**Found by** an independent test (a model).

**How it showed.** An empty core had joined the restored history by itself, as its second voter. Step 4 reset it, and no group elected
a leader again.

**Cause.** A reset core returns under a new Raft ID, which only a majority can add.

**Fix.** Until its site has confirmed, `core reset` refuses a core that follows the restore, unless the core of the restoring site has left that history or
is stopped, or confirms a majority at least 3 s after the command began. Each core is stopped before it checks, so simultaneous resets cannot
count on each other. Never having two voters was rejected, because two resets of three do the same. So was a refusal at all times,
because a restore and its undoing begin with the reset of a needed voter.

**Cost.** The reset of such a core takes about 4 s, and its refusal 12 s. `--force` overrides it.

**Test.** `TestResetKeepsAVoterThatARestoreNeeds`. The script is `documented_restore_loses_majority_again.py`.
