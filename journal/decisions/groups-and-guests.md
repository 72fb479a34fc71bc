# Groups, grants on collections and guests are all grants

A lab of twelve needed twelve grants for each project, no deputy could protect a student's data, and a reviewer could not get in.
Each new way of giving access is also a new way of ending it, which needs a fence, an expiry, an audit record and a confirmation after
a restore. Most recorded bugs were combinations of features that had their own copies of such rules.

## One mechanism

| Object | Stored as | What it did not need |
|---|---|---|
| A group | A name of its own kind, `group:NAME`. Its members are its grants | Commands to add, remove or expire members, and code to transfer, confirm or approve it |
| A grant to a group | A grant with the group's ID | A cascade when the group is deleted: other users can add any number of grants to it, so no entry could be bounded |
| A grant on a collection | The grant table, under the collection's ID | A version in `Collection`, which agents compare with their own record. The fence uses log indexes instead |
| A guest | A grant to `guest:ID` | Commands to revoke, expire or list it |

Groups have their own namespace, because a lab calls both its group and its collection `lab`.

An authorization scans the name's grants to groups, and looks the user up in each. Scanning the user's groups instead would cost a member
of 100 groups 100 lookups on every name. [The figures](../../docs/performance/sharing.md) are for the first design; the second was not built.

A benchmark that ran one federation after another showed 13% more for ten groups. That was drift: the calls have the same 331 allocations, and
2 to 3% remain when the federations take turns. The first call after an entry of `access` does exceed the 10%. Two changes did not fix that, and were dropped:

| Lookup of the groups | That call with ten groups, against one without groups |
|---|--:|
| Two `Get` calls for each | +12 to 18% |
| One iterator for the groups and one for the members | +11, +12% |
| First a seek in the user's index of names, which makes `Apply` depend on that index | +8, +12, +14% |

3 to 5 points of each are from the larger database, and arise with a direct grant too.

## Guests

- **A role of its own** for a guest's certificate was the first plan. An agent of 6960906 accepts only users and agents, so it would have refused
  guests. A guest is therefore a user principal without a user record. Every call that needs a user fails for it by default, and
  only name resolution has a second path. If an administrator creates a user of that name, the guest stops working.
- **Checking at each read** that the creator may still grant is not enough: a second grant, or `user enable --keep-credentials`, would revive the
  guest. Changes that can be undone delete the guests that they invalidate. Revoked credentials and a replaced authority never return, so the check at each read covers those.
- **The default for another owner's collection** is to refuse. A contributor agreed to readers in the federation, and a manager could otherwise publish their files to anyone.
  The table of interfaces then showed that a transfer of the project alone has this effect too.
- **`wget -r`** stops at five levels and still exits 0. So a list links every file. The archive is behind a form, which wget does not follow.
- **That list** took 16 s as one page of a million files, and a chain of pages would exceed wget's depth. A tag knows its number of regular files, so the first page
  links all others by number, and the core skips to a page in about 0.3 s for a million. The last page has no limit, so no count can cut off a file.
  Links and empty directories do not count, so a tag that has mostly those still gets long pages.

## Readers of a collection

Before, whoever resolved a collection was its owner, and six places relied on that: additions to projects, `project list`, the audit, the advice after an absent path,
`ls` with the root, and the keys of any version. Agents rely on it too, in every release, so a core hides granted collections from them.

For a project, a stale shard can only refuse too much. For a collection it would serve a file that `publish --exclude` has withdrawn, so a grantee's authorization
confirms the shard, in the same round trip. A seed opens abandoned records, so even a manager gets it only if each record has a copy.

A collection's manager does not grant it. That would bypass the rule that only its owner adds its files to a project.

## Search

20,000 descriptions are some tens of megabytes, so a scan of folded text in memory suffices. An inverted index would have to be kept equal to a
linearizable state, and its ranking statistics would depend on unlisted projects.

The first version passed each description through the transformers of `x/text`, scanned the stored descriptions after every access entry, and loaded the
role on each of the user's projects. On a busy machine it took 5.8 s for the first search and 0.7 s for the owner of all projects. Memoizing the
fold of each character, a stored index of the last change, and a list of names without roles replaced those. They were measured only together: 0.4 to 0.6 s of CPU time for the first search, which a
background pass now takes over, and 45 ms for that owner.

## The DataCite schema

No package of Debian, conda-forge or npm was found to carry it, nor a Go module, so CI checks only the mandatory properties.
`TestDataCiteHasEveryMandatoryProperty` also runs `xmllint` if `FEDSTORE_TEST_DATACITE_SCHEMA` names a `metadata.xsd`. With `kernel-4.5` and `kernel-4.7`
of DataCite's repository `datacite/schema` at 591a9cc8, a full and an empty description both validate. A planted wrong `dateType` does not.

## Deleted projects

A deleted project keeps its record, with every path removed and no tag. Holds, pins, pruning and the audits of its collections then need no new case.
A later project of that name continues from its version, so the old fence also stops late requests.
