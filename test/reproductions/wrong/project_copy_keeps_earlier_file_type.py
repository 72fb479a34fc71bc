"""P30, P4: `--snapshot 0` and `ls --versions` show the versions that `protect PROJECT:` saved.

A snapshot has an empty directory and a symbolic link. Regular files with the same hashes replace them, and a project saves those.
With --control there is no earlier snapshot.
"""
from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"run1": b"data"})
        (root / "done").mkdir()
        (root / "latest").symlink_to("run1")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        if not IS_CONTROL:
            federation.run_command("protect", "survey:", site="site01")
        (root / "done").rmdir()
        (root / "latest").unlink()
        federation.write_files("survey", {"done": b"", "latest": b"run1"})
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("protect", "study:", site="site01")
        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "survey:", output_directory, "--snapshot", 0, site="site01")
        check_promise(
            hash_tree(output_directory) == hash_tree(root),
            f"the project saved the regular files {sorted(hash_tree(root))}, and `fetch --snapshot 0` exited with code 0 and "
            f"the modes { {path.name: oct(path.lstat().st_mode) for path in output_directory.iterdir()} }",
        )


run_reproduction(run_scenario)
