# Removing a link from a project leaves its target shared

**Found by** an independent test of the clients (a model).

**How it showed.** A git-annex directory was added with `--links content`. `project remove` of one link exited 0, and
members still fetched its content at the target's own path.

**Cause.** A target is pinned like a file that the owner has named, and a removal covers only paths.

**Status: open.** No fix was written. One needs a record of why each item was pinned, and the texts of all of the
project's links, which only the agent has, whereas a removal must take effect without it. Remove the target by its own
path.

**Test.** `test/reproductions/access/removed_link_keeps_serving_its_content.py`, an expected failure.
