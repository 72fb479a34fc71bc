"""P30, P156, G3: `protect NAME:PATH` "also saves what the links in PATH point to inside the collection, and names the
other links" (docs/researcher-guide.md, Durable copies).

A git-annex directory is added with --links content, and protected by its path in the project. The originals are then
lost. With --control it is protected by its path in the collection. A failure or a warning passes.
"""
import os
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation() as federation:
        content = os.urandom(2_000_000)
        root = federation.write_files("survey", {"data/notes": b"notes", ".git/annex/objects/key1": content})
        (root / "data/scan.nii").symlink_to("../.git/annex/objects/key1")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:data", "--links", "content", site="site01")

        target = "survey:data" if IS_CONTROL else "study:survey/data"
        protect = federation.run_command("protect", target, "--json", site="site01", check=False)

        if protect.returncode != 0 or protect.stderr:
            return
        shutil.rmtree(root)
        output_directory = federation.create_output_directory()
        fetch = federation.run_command("fetch", "study:", output_directory, site="site01", check=False)
        restored = output_directory / "survey/data/scan.nii"
        check_promise(
            restored.exists() and restored.read_bytes() == content,
            f"protect {target} exited with code 0 without a warning ({protect.stdout.decode().strip()}), "
            f"but data/scan.nii cannot be restored: {fetch.stderr[:200]!r}",
        )


run_reproduction(run_scenario)
