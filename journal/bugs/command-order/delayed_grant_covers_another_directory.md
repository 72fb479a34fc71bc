# A late grant covers another directory

**Found by** an independent test.

**How it showed.** A killed `grant data bob`, or the form of an open page, took effect after `unpublish` and the publication of a
private directory under that name.

**Cause.** A new root required that no grant existed, but fenced none.

**Fix.** From version 5 on, a change of the root or the agent fences every earlier grant, with `--move` too. A fence on each
`publish` would have refused forms for the same directory.

**Tests.** `TestLateGrantCoversNoOtherDirectory`, and the scripts `delayed_grant_covers_another_directory.py` and
`stale_grant_form_shares_another_directory.py`.
