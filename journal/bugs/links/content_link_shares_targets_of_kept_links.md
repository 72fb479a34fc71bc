# A link to a directory shared the targets of links that were pinned with `--links keep`

**Found by** an independent test of recent fixes (a model), as a lead.

**How it showed.** `run`, with `raw -> ../private/raw`, was added with `--links keep`. Adding `latest -> run` with
`--links content` shared `private/raw`, which stayed after the removal of `latest`.

**Cause.** The fix of [repeated_add_skips_links_of_target_directory](repeated_add_skips_links_of_target_directory.md)
followed every link of a target directory. The named `run/raw` then kept its new target.

**Fix.** An unchanged link that the project has by name, and that the request reaches only within a target, renews the
targets that are pinned already. If one is not, the command warns and adds nothing for that link.

**Tests.** `TestSnapshots/kept-link` and `test/reproductions/access/content_link_shares_targets_of_kept_links.py`.
