"""P78: `project add` names each link that will not lead to its target in a fetch.

data/table leads to objects/key1, and is added with --links content. A member fetches the project on a machine without the owner's
directory. Trigger: the link's text is absolute. With --control it is relative.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {"data/notes": b"notes", "objects/key1": b"content"})
        (root / "data/table").symlink_to("../objects/key1" if IS_CONTROL else root / "objects/key1")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        addition = federation.run_command("project", "add", "study", "survey:data", "--links", "content", site="site01")
        output_directory = federation.create_output_directory()
        fetch = federation.run_command("fetch", "study:", output_directory, site="site02")
        target = (output_directory / "survey/data/table").resolve()
        check_promise(
            target.is_relative_to(output_directory.resolve()) or b"data/table" in addition.stderr + fetch.stderr,
            f"project add printed only {addition.stdout!r}, and the fetched link leads outside the download, to {target}",
        )


run_reproduction(run_scenario)
