"""P73, P75: a target leaves with its last link when an update redirects that link.

data/table -> ../current -> objects/unredacted is added with --links content. The owner points current at data/redacted.
Trigger: a plain `project update`. With --control it has --links content.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {path: path.encode() for path in ["data/redacted", "objects/unredacted"]})
        for path, text in {"data/table": "../current", "current": "objects/unredacted"}.items():
            (root / path).symlink_to(text)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.run_command("project", "add", "study", "survey:data", "--links", "content", site="site01")
        (root / "current").unlink()
        (root / "current").symlink_to("data/redacted")
        options = ["--links", "content"] if IS_CONTROL else []
        update = federation.run_command("project", "update", "study", *options, site="site01")
        result = federation.run_command("cat", "study:survey/objects/unredacted", site="site02", check=False)
        check_promise(
            result.returncode == 3,
            f"the update printed {update.stdout + update.stderr!r} and no link leads to objects/unredacted, but a member read {result.stdout!r}",
        )


run_reproduction(run_scenario)
