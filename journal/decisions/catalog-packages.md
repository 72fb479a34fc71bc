# The packages of the catalog

The catalog was one package of 9,500 lines. Its structs `server` and `request` had 150 methods and 19 fields, so any
function could reach any cache, and the authorization of a read could not be reviewed by itself.

## Options

| Option | Result |
|---|---|
| One `request` type for each package, embedding the lower one and its own service | The shared state is then reachable by two embedding paths of equal depth, which Go rejects as ambiguous. It also keeps one large method set. Not built |
| Functions that take `*view.Core` or `*view.Request`, and one `Service` of handlers for each package | Chosen. The coverage cache belongs to `authorization`, and the publishers' windows to `publishing` |

The first plan was `view`, then `listing`, then the handlers. A listing withholds the items to which no named link leads,
which needs link targets and calls to agents. That is 800 lines that are neither freshness nor listing, so they became
`linktargets`. `LocateRanges` moved to `authorization`, since it evaluates a file like `Authorize`.

`projects` keeps 4,100 lines: additions, link checks and holds all use one `itemChange`.

The tests of a package call it through the assembled catalog, which imports that package. An external `main_test.go`
therefore passes `catalog.Register` to the fixture.
