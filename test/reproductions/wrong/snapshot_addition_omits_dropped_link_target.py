"""P78, P4: `project add --snapshot ID --links content` adds the links' targets, also after their originals are deleted.

The target of a git-annex link is protected and then dropped. With --control it stays. A refusal passes.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation() as federation:
        root = federation.write_files("survey", {"data/notes": b"notes", "objects/key1": b"content"})
        (root / "data/scan.nii").symlink_to("../objects/key1")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        snapshot_id = federation.run_json("protect", "survey:", site="site01")["snapshot_id"]
        if not IS_CONTROL:
            (root / "objects/key1").unlink()
        federation.run_command("project", "create", "study", site="site01")

        addition = federation.run_command(
            "project", "add", "study", "survey:data", "--snapshot", snapshot_id, "--links", "content", site="site01", check=False
        )

        if addition.returncode != 0:
            return
        freeze = federation.run_command("project", "freeze", "study", site="site01", check=False)
        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "study:", output_directory, site="site01")
        check_promise(
            (output_directory / "survey/data/scan.nii").exists(),
            f"snapshot {snapshot_id} has objects/key1, but project add exited with code 0 without it ({addition.stderr!r}), "
            f"and project freeze with code {freeze.returncode}",
        )


run_reproduction(run_scenario)
