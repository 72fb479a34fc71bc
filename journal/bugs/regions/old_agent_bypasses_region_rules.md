# An agent of 35c7da3 accepts regions that nothing enforces

**Found by** an independent test of the operator's tools (a model).

**How it showed.** Under version 3, with that agent, `publish --region` narrowed a collection without moving its stripes, or
widened it, and `protect --region` set no rule. All exited 0.

**Cause.** The agent begins and confirms a narrowing, and this one predates the rules.

**Fix.** From version 2 on, the client refuses `protect --region`, and a `publish` that changes the region, if the agent lacks
the call `Compact`, which came with the rules.

**Not chosen.** A check in the core would also cover older clients, but it never learns of a protect's request for a rule,
and must accept a narrower region from an agent that registers again after a restore.

**Cost.** One more call to the agent for each command with `--region`. With such an agent, these exit 4 until it is upgraded.

**Tests.** The Go test and the script were deleted, because they need an agent of a release that is now refused.
