"""`project add --links content` shares what a link needs, so the link resolves in a fetch of the project.

The link's text enters another directory and leaves it again. With --control it names its target directly.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=1) as federation:
        root = federation.write_files("survey", {"links/README": b"links", "x/other": b"other", "y/target": b"target"})
        (root / "links/link").symlink_to("../y/target" if IS_CONTROL else "../x/../y/target")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:links", "--links", "content", site="site01")
        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "study:", output_directory, site="site01")
        check_promise((output_directory / "survey/links/link").exists(), "the fetched link dangles")


run_reproduction(run_scenario)
