"""P62: only a missing mount of the published directory makes `publish` fail.

A collection's root is a mount point. The owner copies it to a plain directory, unpublishes it, and at once publishes
the copy under the same name. Nothing is unmounted.
The control restarts the agent between the two commands, so that it knows of the `unpublish`.
"""
import os
import shutil
import subprocess
import sys

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", *(["--map-root-user"] if os.geteuid() else []), sys.executable, *sys.argv, "--in-namespace"])


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.data_directory / "scratch"
        root.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m,mode=755", "tmpfs", root], check=True)
        try:
            (root / "table").write_bytes(b"table")
            federation.run_command("publish", root, "--name", "survey", site="site01")
            new_root = shutil.copytree(root, root.with_name("archive"))
            federation.run_command("unpublish", "survey", site="site01")
            if IS_CONTROL:
                agent = next(process["name"] for process in federation.sites["site01"]["processes"] if process["name"].endswith("agent"))
                federation.inject_fault("kill", agent)
                federation.inject_fault("start", agent)
            results = [federation.run_command("publish", new_root, "--name", "survey", site="site01", check=False) for _ in range(2)]
            results.append(federation.run_command("protect", "survey:", site="site01", check=False))
        finally:
            subprocess.run(["umount", "--lazy", root], check=True)
        exit_codes = [result.returncode for result in results]
        check_promise(not any(exit_codes), f"publish, publish and protect of the new root exited with {exit_codes}: {results[-1].stderr!r}")


run_reproduction(run_scenario)
