"""G2, P109, P142: a core with an empty disk catches up.

A project has a git-annex dataset of 20,000 files and 24 tags, and its owner removes the directory data. The core of site03 is then reset.
Trigger: the files are links, added with --links content. With --control they are regular files.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

FILE_COUNT = 20_000
TAG_COUNT = 24


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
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

        federation.inject_fault("kill", "site03-core")
        federation.run_command("core", "reset", "--config", federation.get_site_directory("site03") / "config" / "core.toml")
        federation.inject_fault("start", "site03-core")

        def has_caught_up() -> bool:
            federation.inject_fault("pause", "site02-core")
            result = federation.run_command("cat", "survey:README", "--timeout", "10s", site="site01", check=False)
            federation.inject_fault("resume", "site02-core")
            return result.returncode == 0

        is_current = wait_until(has_caught_up, 180, interval_seconds=20)
        lines = [line for site in federation.sites for line in federation.read_log(f"{site}-core").splitlines() if "not delivered" in line]
        check_promise(is_current, f"site03 does not vote 180 s after its reset; {len(lines)} failed snapshots, such as {lines[-1:]}")


run_reproduction(run_scenario)
