# The promise check

The campaign and its checkers were written by a model that had not written the system, from the brief
and the docs. Runs used separate 8-core VMs, two federations at a time on each.

| Commit | Seeds | Passed | Failures |
|---|---|--:|---|
| `c156fb8` | 1001 to 1028 | 20 of 28 | Five cores that never restarted, one false refusal, two failed `add-site` |
| `5be879d` | 2001 to 2028 | 28 of 28 | |
| `d8d4806` | 3001 to 3084 | 82 of 84 | One `add-site`, one coverage minimum |
| `86681ad` | 44 from 4004 | 44 of 44 | |
| `14728d8` | 72 from 5004 | 69 of 72 | Two `add-site`, one grant unseen for 30 s |
| `de4e642` | 59 from 6002, and 12 of the earlier failures | 71 of 71 | |

The 66 summaries collected from the last row count 2,393 faults of 30 kinds, 43,458 verified reads,
16,499 grants, 8,695 revocations, 3,379 protects and 12,495 restores. The slowest grant took 12.7 s
to become visible.

With the consensus code of `14728d8`, 100,800 consensus schedules passed (1.0 million crashes, 309,000
rollbacks, 16.2 million acknowledged proposals, 15.8 million reads), as did 2,100 schedules of the
durable tier on that consensus and 7,000 on a lossy log.

## Violations

| Symptom | Cause | Fix |
|---|---|---|
| A core exits for good after one flipped bit. In seed 1011 it stayed down through the promised failure, and two files could not be read | violations-consensus.md | `c4a780d` |
| A granted read exits with code 3 | violations-platform.md | `d8d4806` |
| `disk replace` cannot be run again | violations-durability.md | `c156fb8` |
| A group never elects a leader (four causes) | violations-consensus.md | `94c7aa8`, `14728d8` |

## Faults of the harness

- **`add-site` failed** because the simulator asked lost administrators to approve, then only those
  whose cores happened to be running, and waited a minute for each. It now asks all of them in turn.
- **Seed 5084: a grant was unseen for 30.1 s.** The site reached no other site from 25 s to 57 s,
  although its slow-link fault had ended at 26 s. The proxy kept transmission times that it had fixed
  at the slow rate. `de4e642` releases them when the rate rises, with a test. This cause was inferred from the history and the code, and confirmed from the code by
  a second model; no checker, limit or seed changed.
- **`manifest-forks` assumed that a generation fixes the disk,** which a local rebuild does not. Its
  first replacement was found too weak by a second model, and the next was confirmed.

## Still open

- **The planted bug `collection-by-age` is caught only when a commit happens to take over a second.**
  It was caught when it was written and missed by the same three seeds on the final code. The other
  seven patches were caught both times. The campaign needs a fault that delays commits.
- Seed 3001 once had one successful whole-tree fetch, below the minimum of three. It passed on later
  code, and the cause was not established.
- Two seeds of the durability simulation (44 and 1309) were answered by changing its model: a removed
  disk no longer counts as the site's, and recovery includes `disk replace`. Nobody else has checked
  those changes.
- The promises were not listed again, independently, from the final docs.
