# An unreleased restore deletes nothing of an earlier history

**Problem.** A restore can be a mistake, and can be repeated from a later backup. Both need what the earlier history wrote. Each kind of
deletion had its own exception, and independent tests found three without one: compactions, expiries and the rotation of backups.

| Option | Verdict |
|---|---|
| The return by `core reset` finds the targets of compactions, as `core restore` does | An expiry has no target |
| Keep stripes only while a site that the restore ignored has not returned | A mistaken restore needs no `--without-site` if only cores were down, and it may declare those sites lost |
| Stores keep every file of an earlier generation | The metadata would report an erasure or a narrowing as done while the bytes remain |
| Each stripe that precedes the restore stays, as a replaced one, until `stripe approve-release` | Chosen. `compact` and narrowings already report why a replaced stripe stays |

The rule for stripes is in `stripestate.CheckNotPreserved`, and that for backups in `archive.listRemovableFiles`.

**Cost.** The erasure of data from before a restore waits for the administrators of a key threshold of sites.
