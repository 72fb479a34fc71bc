"""P76, P77, P163: `project update` scans the project's paths, and fails only if it cannot read one of those.

A project has 8,000 files that were added by name, whose paths take over 2 MiB (as do 40,000 paths of 50 bytes).
The collection also has an unreadable lost+found, which is not in the project.
The control has 4,000 files.
"""
from harness import IS_CONTROL, check_promise, drop_permission_overrides, run_reproduction, start_federation


def run_scenario() -> None:
    drop_permission_overrides()
    with start_federation(site_count=3) as federation:
        paths = [f"{'d' * 150}/{'f' * 150}{index}" for index in range(4000 if IS_CONTROL else 8000)]
        root = federation.write_files("survey", dict.fromkeys(paths, b""))
        federation.run_command("publish", root, "--name", "survey", site="site01")
        (root / "lost+found").mkdir(mode=0)
        list_path = federation.work_directory / "list"
        federation.run_command("project", "create", "study", site="site01")
        for start in range(0, len(paths), 4000):
            list_path.write_text("".join(f"survey:{path}\n" for path in paths[start:start + 4000]))
            federation.run_command("project", "add", "study", "--files-from", list_path, site="site01")
        federation.write_files("survey", {paths[0]: b"edited"})
        update = federation.run_command("project", "update", "study", site="site01", check=False)
        check_promise(update.returncode == 0, f"project update exited with code {update.returncode}: {update.stderr!r}")


run_reproduction(run_scenario)
