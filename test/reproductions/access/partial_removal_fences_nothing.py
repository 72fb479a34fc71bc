"""P73, G1: after `project remove` has reported that a project has no such files, no earlier addition shares them.

The link between the owner's site and the leader of `access` stalls, and the first `project add` of a collection gives up.
The site's core crashes, and a `project remove` of that collection and of one file that the project has exits with code 3
through another core. When the link recovers, the abandoned
proposal must not add the files. With --control the removal names only the absent collection.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

MAX_ATTEMPT_COUNT = 3


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        for attempt_index in range(MAX_ATTEMPT_COUNT):  # The delayed proposal does not arrive in every attempt.
            time.sleep(12)  # The leaders are rebalanced after a start.
            groups = federation.run_json("core", "status", site="site01", role="admin")["groups"]
            leader = groups[0]["leader"]
            site = [site for site in federation.sites if site != leader][attempt_index]
            collection, project = f"survey{attempt_index}", f"study{attempt_index}"
            federation.run_command("publish", federation.write_files(collection, {"a": b"secret"}), "--name", collection, site=site)
            federation.run_command("project", "create", project, site=site)
            federation.run_command("grant", project, f"researcher@{leader}", site=site)

            other = f"other{attempt_index}"
            federation.run_command("publish", federation.write_files(other, {"b": b"public"}), "--name", other, site=site)
            federation.run_command("project", "add", project, f"{other}:", site=site)
            paths = [collection] if IS_CONTROL else [collection, f"{other}/b"]

            federation.inject_fault("partition", site, "--from", leader)
            addition = federation.run_command("project", "add", project, f"{collection}:", "--timeout", "3s", site=site, check=False)
            federation.inject_fault("kill", f"{site}-core")
            removal = federation.run_command("project", "remove", project, *paths, site=site, check=False)
            federation.inject_fault("heal")
            time.sleep(2)
            federation.inject_fault("start", f"{site}-core")
            result = federation.run_command("cat", f"{project}:{collection}/a", site=leader, check=False)
            summary = f"project add exited with code {addition.returncode}, and then project remove with code {removal.returncode}"
            print(summary, removal.stderr)
            check_promise(removal.returncode not in (0, 3) or result.returncode != 0, f"{summary}, but a member read {result.stdout!r}")


run_reproduction(run_scenario)
