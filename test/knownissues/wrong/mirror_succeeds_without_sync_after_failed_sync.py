"""Expected: `fetch` exits 0 only when every entry, skipped ones included, survives a power failure. A mirror of a project whose final `syncfs`
fails exits 1, and its repetition exits 0 without syncing any entry or the file system (the lead in leads.md).

Kind: wrong. The missing sync is shown by a trace, not by a power loss.

Trigger: `syncfs` returns EIO in the first run (injected with strace). The output is on an overlay and has a symbolic link, which always
needs that call; a fetch of over 1,000 entries needs it on any file system. With --control it succeeds. Needs root and strace.

Cause: FetchDirectory in internal/fetch/directory.go calls recordCompletion before output.Close, and Root.Close (destination/root.go)
evaluates closeState, which writes that record, also if stopSyncer has failed. isMirrorCurrent then skips the next run. Fix to try: record
the completion after stopSyncer has succeeded.
"""
import os
import re
import subprocess
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=1) as federation:
        root, directory = federation.write_files("survey", {"a.txt": b"content"}), federation.create_output_directory()
        (root / "link").symlink_to("a.txt")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        for name in ("lower", "upper", "work", "merged"):
            (directory / name).mkdir()
        options = f"lowerdir={directory}/lower,upperdir={directory}/upper,workdir={directory}/work"
        subprocess.run(["mount", "-t", "overlay", "overlay", "-o", options, directory / "merged"], check=True)
        try:
            exit_codes, trace = [], ""
            injections: list[list[str]] = [[] if IS_CONTROL else ["-e", "inject=syncfs:error=EIO"], []]
            for injection in injections:
                command: list[str | Path] = ["strace", "-f", "-o", directory / "trace", "-e", "trace=syncfs,sync", *injection, federation.binary, "fetch", "study:"]
                environment = dict(os.environ, FEDSTORE_PROFILE=federation.sites["site01"]["user_profile"])
                exit_codes.append(subprocess.run([*command, directory / "merged/mirror", "--mirror"], env=environment, capture_output=True).returncode)
                trace += (directory / "trace").read_text()
        finally:
            subprocess.run(["umount", directory / "merged"], check=True)
        if (exit_codes[0] == 0) != IS_CONTROL:
            raise RuntimeError(f"the first run exited with code {exit_codes[0]}")
        check_promise(exit_codes[1] != 0 or re.search(r"sync.*= 0$", trace, re.MULTILINE), f"the runs exited with {exit_codes}, and no syncfs succeeded")


run_reproduction(run_scenario)
