# A paused gateway is reported as "no core answered"

**Found by** an independent test of the fixes of links (a model).

**How it showed.** A manager protected a project's directory with another owner's absolute link, while that owner's gateway was paused.
`protect` exited 4 with "no core answered", although every core ran. With the gateway stopped, the error named the agent.

**Cause.** The core waited for the agent until the caller's own deadline, so its error never arrived. The other calls from a core to an
agent's scanner stream their progress, which names the agent.

**Fix.** The core stops waiting a quarter of the remaining time, at most 1 s, before that deadline.

**Tests.** `TestLinkResolutionNamesASilentAgentBeforeTheDeadline`. With [an indexed target](../../decisions/links-in-saving.md) the check needs no
agent: `TestRegions//another_owner's_link_through_an_absent_directory_needs_no_file` pauses the gateway.
