"""P78; researcher-guide, Sharing: a target leaves a project only with its last link.

Two git-annex links have the same object. Both are added with --links content, and the second is removed.
Trigger: the object is absent when the first link is added. With --control it is present.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        objects = {"objects/key": b"content"}
        root = federation.write_files("survey", {"README": b"text", **(objects if IS_CONTROL else {})})
        for path in ["first", "second"]:
            (root / path).symlink_to("objects/key")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:first", "--links", "content", site="site01")
        if not IS_CONTROL:
            federation.write_files("survey", objects)
        federation.run_command("project", "add", "study", "survey:second", "--links", "content", site="site01")
        removal = federation.run_command("project", "remove", "study", "survey/second", site="site01")
        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "study:", output_directory, site="site01")
        check_promise(
            (output_directory / "survey/first").exists(),
            f"the removal of the other link printed {removal.stdout + removal.stderr!r}, and the fetched link `first` dangles",
        )


run_reproduction(run_scenario)
