# A link's chain is recorded from the origin, not from the project

**Found by** random sequences of additions, removals and changes of type (a model). After each removal, they compared the project with
what its pinned links reach.

**How it showed.** The project has `all`, which leads through the link `run` to the directory `first`. The origin loses `run`. The
link `table` to `run/table` is then added, with the warning that it dangles, although it leads to `first/table` in a fetch. The
removal of `all` takes that file along. No copy is deleted.

**Cause.** The agent resolves a link in the file system or its index. From reading the code, the opposite can happen too: a link whose
pinned text the origin has lost keeps [what replaces a link of its chain](chain_keeps_replacement_of_its_link.md).

**Earlier attempt.** Three fixes of single cases reduced the failing sequences from 31 to 12 of 400.

**Fix.** The index has [each link's target](../../decisions/link-targets.md), and each change resolves all links within the project.

**Limit.** The addition still warns that the link dangles, as it does at the origin.

**Test.** `TestChainsResolveInTheirOwnVersion/outdated`.
