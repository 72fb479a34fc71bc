"""B2: `project add --snapshot ID --links content` pins a git-annex directory with the targets of its links.

Trigger: the directory has 66,000 links. With --control, it has 65,000.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

LINK_COUNT = 65_000 if IS_CONTROL else 66_000


def run_scenario() -> None:
    with start_federation(5) as federation:
        root = federation.write_files("survey", {f"objects/{number}": b"%d" % number for number in range(LINK_COUNT)})
        (root / "images").mkdir()
        for number in range(LINK_COUNT):
            (root / f"images/{number}").symlink_to(f"../objects/{number}")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        addition = federation.run_command(
            "project", "add", "study", "survey:images", "--snapshot", 1, "--links", "content", site="site01", check=False)
        check_promise(addition.returncode == 0, f"project add exited with code {addition.returncode}: {addition.stderr[-300:]!r}")
        check_promise(federation.run_command("cat", "study:survey/objects/7", site="site01").stdout == b"7", "a target has other content")


run_reproduction(run_scenario)
