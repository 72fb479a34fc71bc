"""Expected: "the latest addition at or above a path decides", and for a file that was added by name, `project update` "keeps
the old one if it is gone". It drops that file if an earlier addition mirrors its directory, and members can no longer read it.

Kind: wrong

Trigger: `project add study survey:results`, then `project add study survey:results/figure.csv`, a protect, the deletion of that file
and `project update study`. With --control the directory is not added.

Cause: docs/reference/projects.md, Updating, as changed by commit e5e5a882: a current file that is named inside a mirrored directory
follows that directory. Fix to try: record the addition by name, so that it decides.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"results/figure.csv": b"1,2,3\n", "results/other.csv": b"4,5,6\n"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        if not IS_CONTROL:
            federation.run_command("project", "add", "study", "survey:results", site="site01")
        federation.run_command("project", "add", "study", "survey:results/figure.csv", site="site01")
        federation.run_command("protect", "study:", site="site01")
        federation.run_command("grant", "study", "researcher@site03", site="site01")
        (root / "results/figure.csv").unlink()
        update = federation.run_command("project", "update", "study", site="site01", check=False)
        result = federation.run_command("cat", "study:survey/results/figure.csv", site="site03", check=False)
        check_promise(
            result.stdout == b"1,2,3\n",
            f"project update printed {update.stdout!r}; the member's cat exited with code {result.returncode}: {result.stderr!r}",
        )


run_reproduction(run_scenario)
