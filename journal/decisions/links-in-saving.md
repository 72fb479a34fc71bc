# In which tree saving and regions resolve a link

**Problem.** The agent had one resolver, for the file system, and callbacks that replaced some of its entries by pinned or saved
texts. So a pinned chain still passed through today's directories: once `d` had become a link, the pinned `../d/../object`
restricted another file, and its own target was saved outside the region. The texts came from the stat cache, which can be lost.
The client had a second resolver.

**Decision.** Each caller names one of three trees, and `symlink.Tree` resolves in it.

| Tree | Entries | Used for |
|---|---|---|
| `originTree` | The file system; the index for what cannot be read | The links that a protect saves, and those of the restricted paths |
| `pinnedTree` | One project version | `protect PROJECT:` |
| `savedTree` | Every combination of the saved versions and the index | Narrowings |

For regions, a pinned chain continues in the index where the project has no entry, as after `--links keep`. Ending it there was
rejected by reading: the rule would land on `current/object`, beneath a link, and restrict every directory that `current` later
leads to. What a protect saves or checks depends on the project alone.

**Not chosen.**

| Option | Why not |
|---|---|
| End the inheritance of regions, and expand targets once | It would delete most of the code, but a later target that is saved without its link would leave the region |
| Resolve a narrowing in each snapshot | A copy that only a project or a retention holds is in no snapshot |
| Find incoming links in the index only | A link that is newer than the last scan would not bind its target |
| Drop the recognition of cbb6760's rules on traversed links | Those collections would stop saving, or move whole directories for good |

**Wrong guess.** About 2,000 lines were expected to go. Little of the code resolved links: most of it begins, refuses and confirms
rules, and stays as long as regions are inherited.

**Cost.** A project's protect in a collection with rules keeps the project's directories and a hash of each file's path in memory.
