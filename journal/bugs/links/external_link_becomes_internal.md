# A link that was indexed as external leads into the collection

**How it showed.** After a new alias of the root, `project add --links content` exited 0, but the target could not be read. A project's protect could save the target outside the link's region.

**Cause.** The agent translates a text when it indexes the link, and a new alias changes no link. The addition pinned what the agent resolved, then resolved the
pinned link with the stale record, and dropped the target again. The agent's own resolution of pinned and saved links also trusted that record.

**Fix.** A scanned addition or update has the agent translate again each link whose chain leaves the collection, and stores those that have become internal. The agent does the same
for pinned and saved links. Both cover relative links that return through an alias. With `--no-scan` or a snapshot, the addition uses the record, and warns that only the link is shared.

**Test.** `TestRegions`, "a link that was indexed as external leads into the collection".
