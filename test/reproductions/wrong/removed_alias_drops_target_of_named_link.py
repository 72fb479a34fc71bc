"""P78, P80, P156: a removal takes away only the targets that no remaining link needs.

latest is added by name with --links content. It is pointed at v2, and alias -> latest is added, which pins latest and v2.
Then alias is removed. Trigger: the addition of alias pins the new text of latest. With --control latest is added again first.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {path: path.encode() for path in ["v1", "v2"]})
        for path, text in {"latest": "v1", "alias": "latest"}.items():
            (root / path).symlink_to(text)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.run_command("project", "add", "study", "survey:latest", "--links", "content", site="site01")
        (root / "latest").unlink()
        (root / "latest").symlink_to("v2")
        if IS_CONTROL:
            federation.run_command("project", "add", "study", "survey:latest", "--links", "content", site="site01")
        federation.run_command("project", "add", "study", "survey:alias", "--links", "content", site="site01")
        removal = federation.run_command("project", "remove", "study", "survey/alias", site="site01")
        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "study:", output_directory, site="site02")
        check_promise(
            (output_directory / "survey/latest").exists(),
            f"the removal of alias printed {removal.stdout + removal.stderr!r}, and the fetched link latest dangles",
        )


run_reproduction(run_scenario)
