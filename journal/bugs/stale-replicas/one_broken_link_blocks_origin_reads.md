# One cut link makes a site's unprotected files unreadable

**Found by** an independent test of S3 and the Go client (a model).

**Symptom.** With the link between the origin's site and the `access` leader cut, `cat` exited with code 4 after 60 s
while every site was up.

**Cause.** The origin's core forwarded the agent's authorization to the leader that it could not reach. The reader
cancelled after 10 s, before the agent tried another core. Inferred; the control supports it.

**Fix.** The script holds since the fix of [one_broken_link_blocks_protect](one_broken_link_blocks_protect.md), under
which a core without a link to the leader refuses such calls, so that callers fail over. It needed no change of its
own.

**Tests.** `TestStalledAccessGroupAuthorizesNoWriteAndFailsOver`,
`test/reproductions/hang/one_broken_link_blocks_origin_reads.py`.
