# A `project remove` that timed out withdraws a file from a tag that was created after it exited

**Found by:** an independent test of the order of commands and of membership changes (a model).

**Promise.** docs/promises.md, "A repeated or late command never overrides one that succeeded later".

**Trigger.** The link between the owner's site and the `access` leader stalls, and `project remove` exits 4. The site's
core crashes. `project tag PROJECT v1` exits 0, and `cat --tag v1` returns the file. The link recovers. With `--link`,
the later command is `project add --links content` of a link to the file.

**Expected.** The late removal is rejected, as `getRemovalKeys` does after a freeze or an addition by name.

**Got.** `cat --tag v1` exits 3, "it has been withdrawn from this version of the project"; no command returns it
to the tag. With `--link` the target is gone from the project, and the link dangles.

**Runs.** Tag 2 of 2 and link 2 of 2 at 3cb4691, federation version 3; 1 of 1 control passed.

**Cause.** A removal withdraws from every tag, but checks the project's untagged name, which only a freeze marked
([command-order.md](../../decisions/command-order.md)). An addition marked its operands, but not the link targets that it pinned or
required.

**Fix.** A tag also marks the untagged name. An addition that checks a link's targets marks their collection in the
project, which bounds the marks for any number of links.

`project update` marks the whole project.

**Cost.** A removal that runs beside such a command commits once more. An update that changes nothing commits once.

**Test.** `TestCommandOrder`, `TestLateCallOfEveryOrderedMethodIsRejected` and
`test/reproductions/wrong/timed_out_removal_withdraws_from_later_tag.py`.

**Regression test.** `testLateRemovalKeepsLaterItem` in `test/regressions`.
