"""P73, P80, B27: a link's target that was withdrawn from a frozen project stays withdrawn.

The owner withdraws the link data/patients.csv from a frozen project, and its target leaves with it.
Trigger: the frozen project is tagged after the withdrawal. With --control it is tagged before.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {path: path.encode() for path in ["data/notes", "objects/key1"]})
        for path, text in {"data/patients.csv": "../objects/key1"}.items():
            (root / path).symlink_to(text)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.run_command("project", "add", "study", "survey:data", "--links", "content", site="site01")
        federation.run_command("project", "freeze", "study", "--allow-unprotected", site="site01")
        if IS_CONTROL:
            federation.run_command("project", "tag", "study", "paper", "--allow-unprotected", site="site01")
        federation.run_command("project", "remove", "study", "survey/data/patients.csv", site="site01")
        result = federation.run_command("cat", "study:survey/objects/key1", site="site02", check=False)
        check_promise(result.returncode == 3, "the frozen project serves the target")
        if not IS_CONTROL:
            federation.run_command("project", "tag", "study", "paper", "--allow-unprotected", site="site01")
        result = federation.run_command("cat", "study:survey/objects/key1", "--tag", "paper", site="site02", check=False)
        check_promise(result.returncode == 3, f"a member read the withdrawn content through the tag: {result.stdout!r}")


run_reproduction(run_scenario)
