# Grants, audits of a path, and what people type

## Problems

| Seen on 35c7da3 | Cause |
|---|---|
| A third of 75 grants failed while other users were revoked | One `revocation_version` fenced the whole project |
| A plain `grant` demoted a manager, and `--role` dropped an expiry | The request replaced both values |
| `audit` named one of four readers of a file | A seed was logged as its collection, and a fragment read as its first file |
| A removal of 600 paths logged 256 | The history bounds its records |
| `project add` stopped after 8,192 paths on a read-only profile | Recording the log position failed the command |
| `1,5GB` was 15 GB | The library drops commas |

## The fence

A revocation now stores its version under its user, and a removal is found among the project's item changes.
`revocation_version` stays for transfers, restores and all of version 1, so nothing migrates. A client first
tries version 0, to save a round trip; after any removal that attempt is refused at once, or every addition
would decode all removals inside `Apply`.

An addition sends all its paths to `access`, at most 1 MiB as a removal does, and the state keeps 256.
Fencing by collection beyond 256 paths would have kept the entry small, but a steady stream of unrelated
removals would then starve exactly the largest additions.

Keeping a role or expiry is part of `Apply`. Reading the grant first costs a round trip, and can undo a
concurrent promotion; the client does so only in version 1. A manager with an expiry is refused, not
shortened, when appointing a longer one: promoting a permanent reader would otherwise end their reading too.

`revoke` could simply fail without a grant, but a rerun after an interruption must succeed, and the entry
must still fence a grant in flight. So it commits, and the core then looks for any earlier grant in the history.

## Audits

| Option | Result |
|---|---|
| Log a seed's files when it is authorized | Up to 8,192 paths at each gateway's core for each stripe, on the path of every restore. Not built |
| Log each page of a fetch | Exact, but each refresh of an unchanged mirror would log every path. Not built |
| Expand seeds when the log is read | Chosen. Nothing is added to a read, and records of 35c7da3 work |

The price is that a deleted stripe cannot be expanded; its readers are then reported for the whole
collection. A fetch of a project is reported for a file if the history says that the project may have held
it at the version that was read. Every doubt reports too much, never too little.

`access` already held every removed path, so the history is joined with them. The further paths of an addition go
to the site's log before the publication, and are skipped if it never happened.

Wrong guesses: removals of version 1 seemed usable to clear a reader, but they have no version, so a later
one would have hidden an earlier read. An addition without omitted paths seemed complete in the history, but
the targets of links are logged only at the site.

## Read-only profiles

Positions in a temporary directory would not survive a container, so such a profile reads linearizably. It
renews only after the expiry, because a provider that rotates refresh tokens would invalidate the one that
a writable mount still needs. With such a provider, and no cache directory that outlives the command, only the
first renewal succeeds.

## Text

Escaping backslashes in `ls` would have changed how hand-written lists are read. As in git, only a name that
needs it is quoted. `b3sum` 1.2 stops at the first name that is not UTF-8 and rejects `\r`, and a manifest's
bytes are fixed by its hash, so `project check` compares a download instead.

Go's `time.Parse` reads an unknown zone abbreviation as UTC, and picks one of two repeated local times, so
zones are resolved separately. Its flag parsers read `010` as eight.
