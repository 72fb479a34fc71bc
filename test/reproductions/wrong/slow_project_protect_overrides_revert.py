"""P27, P30, B23: among concurrent protects of a project, an older version never supersedes a newer one.

No fault is needed. A project's file is edited, and `protect PROJECT:` uploads it with a large file over a slow link. Meanwhile
the edit is reverted by renaming the previous file back, and `project update` and a `protect` of that file exit with code 0.
After the first protect has ended, `--snapshot 0` must restore the project's current version.

With --control the first protect ends before the revert.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation() as federation:
        root = federation.write_files("survey", {"notes": b"correct version"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("protect", "study:", site="site01")
        backup_path = (root / "notes").rename(federation.data_directory / "notes.backup")
        federation.write_files("survey", {"notes": b"reverted edit", "raw": os.urandom(30_000_000)})
        federation.run_command("project", "update", "study", site="site01")
        federation.inject_fault("set-link", "site01", 30)

        with federation.start_command("protect", "study:", site="site01") as first:
            time.sleep(2)
            if IS_CONTROL:
                first.wait(timeout=120)
            backup_path.rename(root / "notes")
            federation.run_command("project", "update", "study", site="site01")
            federation.run_command("protect", "study:survey/notes", site="site01")
            earlier = federation.run_command("cat", "survey:notes", "--snapshot", 0, site="site01")
            if not IS_CONTROL and first.poll() is not None:
                raise RuntimeError(f"the first protect ended before the second, with code {first.returncode}")
            first.communicate(timeout=120)

        result = federation.run_command("cat", "survey:notes", "--snapshot", 0, site="site01")
        check_promise(
            result.stdout == b"correct version",
            f"--snapshot 0 returned {earlier.stdout!r} after the second protect, "
            f"and {result.stdout!r} once the first had exited with code {first.returncode}",
        )


run_reproduction(run_scenario)
