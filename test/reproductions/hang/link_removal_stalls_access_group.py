"""B26, P20, P71: one owner's `project remove` does not stop the grants, revocations and fetches of other projects.

A project has a git-annex dataset of 100,000 files and 40 tags. Its owner removes one file, and meanwhile another site's user
grants access to an unrelated project. Trigger: the files are links, added with --links content. With --control they are regular files.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

FILE_COUNT = 100_000
TAG_COUNT = 40
GRANT_TIMEOUT_SECONDS = 30


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {"data/notes": b"notes"})
        for index in range(FILE_COUNT):
            path = root / f"data/s{index // 100}/f{index}"
            key = f"SHA256E-s1--{index:064x}.dat"
            object_path = f".git/annex/objects/{index % 97:02d}/{index % 89:02d}/{key}/{key}"
            path.parent.mkdir(exist_ok=True)
            (root / object_path).parent.mkdir(parents=True)
            (root / object_path).write_bytes(b"%d" % index)
            if IS_CONTROL:
                path.write_bytes(b"%d" % index)
            else:
                path.symlink_to(f"../../{object_path}")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:" if IS_CONTROL else "survey:data", "--links", "content", site="site01")
        for index in range(TAG_COUNT):
            federation.run_command("project", "tag", "study", f"week{index}", "--allow-unprotected", site="site01")
        federation.run_command("project", "create", "unrelated", site="site02")

        with federation.start_command("project", "remove", "study", "survey/data/s0/f0", "--timeout", "5m", site="site01") as removal:
            start_time, longest_seconds = time.monotonic(), 0.0
            while removal.poll() is None:
                grant_time = time.monotonic()
                federation.run_command("grant", "unrelated", "researcher@site01", "--timeout", "5m", site="site02", check=False)
                longest_seconds = max(longest_seconds, time.monotonic() - grant_time)
                time.sleep(0.2)
        summary = (f"the removal of one file took {time.monotonic() - start_time:.0f} s (exit code {removal.returncode}), "
                   f"and a grant of an unrelated project at another site {longest_seconds:.0f} s")
        print(summary)
        check_promise(longest_seconds < GRANT_TIMEOUT_SECONDS, summary)


run_reproduction(run_scenario)
