"""P76, P77: `project update` does not drop a file that exists before, during and after it.

No fault is needed. The collection `survey` is moved to another root as documented, by `unpublish` and `publish`. A
`project update` begins between the two, and is still scanning the project's other collection when the `publish` begins.
With --earlier it begins before the `unpublish`.
With --control the update ends before the `publish` begins.
"""
import os
import shutil
import sys
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

GIBIBYTE = 1 << 30


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {"raw": b"", "table": b"results"})
        os.truncate(root / "raw", 12 * GIBIBYTE)
        images = federation.write_files("images", {"scan": b"image"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("publish", images, "--name", "images", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", "images:", site="site01")

        def list_paths() -> list[str]:
            return [row["path"] for row in federation.list_rows("ls", "-r", "study:", site="site01")]

        expected_paths = list_paths()
        new_root = federation.write_files("moved", {"raw": b""})
        os.truncate(new_root / "raw", 12 * GIBIBYTE)
        shutil.copy2(root / "table", new_root)
        if "--earlier" not in sys.argv:
            federation.run_command("unpublish", "survey", site="site01")
        os.truncate(images / "scan", 3 * GIBIBYTE)
        with federation.start_command("project", "update", "study", site="site01") as update:
            time.sleep(0.3)
            if "--earlier" in sys.argv:
                federation.run_command("unpublish", "survey", site="site01")
            if IS_CONTROL:
                update.wait(timeout=120)
            federation.run_command("publish", new_root, "--name", "survey", site="site01")
            output = b"".join(update.communicate(timeout=120))
        actual_paths = list_paths()
        check_promise(
            actual_paths == expected_paths,
            f"project update exited with code {update.returncode} ({output!r}), and left {actual_paths} of {expected_paths}",
        )


run_reproduction(run_scenario)
