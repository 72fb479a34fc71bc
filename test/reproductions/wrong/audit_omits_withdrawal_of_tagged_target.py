"""P86: `audit` exits 0 only with all changes of the path.

A tag has a link with its target. `project remove` of the link withdraws both from the tag.
Trigger: an update has redirected the link since the tag, so only the tag still has that target. With --control it has not.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {path: path.encode() for path in ["objects/old", "objects/new"]})
        (root / "table").symlink_to("objects/old")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:table", "--links", "content", site="site01")
        federation.run_command("project", "tag", "study", "first", "--allow-unprotected", site="site01")
        if not IS_CONTROL:
            (root / "table").unlink()
            (root / "table").symlink_to("objects/new")
            federation.run_command("project", "update", "study", "--links", "content", site="site01")
        read_arguments = ("cat", "study:survey/objects/old", "--tag", "first")
        federation.run_command(*read_arguments, site="site01")
        earlier = federation.list_rows("audit", "survey:objects/old", site="site01")
        federation.run_command("project", "remove", "study", "survey/table", site="site01")
        later = federation.list_rows("audit", "survey:objects/old", site="site01")
        assert federation.run_command(*read_arguments, site="site01", check=False).returncode == 3
        actions = [row["action"] for row in later[len(earlier) :]]
        check_promise("remove" in actions, f"objects/old was withdrawn from the tag, but the new actions in its audit are {actions}")


run_reproduction(run_scenario)
