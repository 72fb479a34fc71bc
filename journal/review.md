# Review of design and layout

A helper that had written none of the reviewed packages read the tree's structure, not every line:
the output of a duplicate finder, `deadcode`, all function names, functions that share a name across
packages, and the declarations of the 25 largest files. It reviewed its own packages (identity,
transport, membership, set-up) with the same tools, which is not independent.

No source file had more than 410 lines, and no function more than 80.

| Finding | Action |
|---|---|
| A 46 MB Windows binary had been committed | Removed and ignored; it remains in the history |
| Two mappings from error codes to HTTP statuses, two tests for "denied or not found", two names of Raft groups | One of each, in `errcode` and `consensus` |
| Three private copies of a cancellable sleep or retry delay; two of directory creation and sync; two of an atomic file write | Calls to `watchdog` and `statedir` |
| The catalog checked only the length of `NAME@SITE`, while `identity.ParseAddress` had no caller | The catalog calls it |
| `durability.HasCopy` and `origin.Read` were reachable only from tests | The second is no longer dead code; the first stays for the simulation's checker |
| About 150 unexported functions had a verb and no noun (`run`, `finish`, `close`) | Renamed, except for eight in `consensus` |
| Everyday words in names: obstacle, victim, survivor, straggler, doubt, room, sweep, penalize | Replaced, except in the consensus simulation and its tests, and in some comments |
| Files with two jobs: the set-up flags with the installation, the TLS handshake with the server, `watchdog` (progress clock, retries, stream reading), `storage/retention.go` (calls and the expiry loop), the agent's `source.go` | Split, except for `watchdog` and `retention.go` |

## The check that manifests never fork

The fault campaign's first check assumed that a generation fixes a fragment's disk. That was wrong: a
rebuild inside a site keeps the generation. Its replacement allowed a second disk after a fault on
either. The review confirmed the premise, and found three ways for a fork to pass:

- After one fault that covers a whole site, any two disks were accepted there for the rest of the run.
- Each listing was compared only with the previous one.
- In both versions, two sites could keep listing different generations, and only the first sight of
  each was recorded.

Listings are linearizable and sequential, so the strict check is that a fragment's placement never
goes back. The campaign now checks that, and the reviewer read that version too.
