"""P136, P137: a backup that `core backup` has written can be restored.

A project has a git-annex dataset of 20,000 files and 24 tags, and its owner removes the directory data. An administrator then takes a
backup and restores it.
Trigger: the files are links, added with --links content. With --control they are regular files.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup

FILE_COUNT = 20_000
TAG_COUNT = 24


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"data/notes": b"notes", "README": b"readme"})
        for index in range(FILE_COUNT):
            path = root / f"data/s{index // 100}/f{index}"
            path.parent.mkdir(exist_ok=True)
            if IS_CONTROL:
                path.write_bytes(b"%d" % index)
                continue
            key = f"SHA256E-s1--{index:064x}.dat"
            object_path = f".git/annex/objects/{index % 97:02d}/{index % 89:02d}/{key}/{key}"
            (root / object_path).parent.mkdir(parents=True)
            (root / object_path).write_bytes(b"%d" % index)
            path.symlink_to(f"../../{object_path}")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:data", "--links", "content", site="site01")
        for index in range(TAG_COUNT):
            federation.run_command("project", "tag", "study", f"month{index}", "--allow-unprotected", site="site01")
        federation.run_command("project", "remove", "study", "survey/data", "--timeout", "4m", site="site01")

        try:
            backup_path = export_backup(federation, "after-removal")
            print(f"core backup exited 0 with {backup_path.stat().st_size} bytes")
            restore_backup(federation, backup_path, "--source-only")
        except RuntimeError as error:
            check_promise(False, str(error))
        federation.run_command("cat", "survey:README", site="site01")


run_reproduction(run_scenario)
