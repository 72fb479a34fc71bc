"""P66, P80, G1: a `project add` that timed out does not share a path that the owner has excluded since.

The link between the owner's site and the leader of `access` stalls, and `project add` of a directory gives up with exit code 4. The
owner excludes a confidential file with `publish --exclude`, and `project list` confirms that no project serves it. When the link
recovers, the abandoned addition must not share that file's durable copy.

With --control the addition runs after the exclusion, without a stall.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

MAX_ATTEMPT_COUNT = 1 if IS_CONTROL else 4


def run_scenario() -> None:
    with start_federation() as federation:
        site_order = [site["name"] for site in federation.run_json("status", site="site01", role="admin")["sites"]]
        for attempt_index in range(MAX_ATTEMPT_COUNT):  # The delayed proposal does not arrive in every attempt.
            time.sleep(12)  # The leaders are rebalanced after a start.
            leader = federation.run_json("core", "status", site="site01", role="admin")["groups"][0]["leader"]
            site, member_site = (site_order[(site_order.index(leader) + attempt_index + offset) % len(site_order)] for offset in (1, 2))
            name, project = f"survey{attempt_index}", f"study{attempt_index}"
            root = federation.write_files(name, {"shared/a": b"public", "shared/patients": b"confidential"})
            federation.run_command("publish", root, "--name", name, site=site)
            federation.run_command("protect", f"{name}:", site=site)
            federation.run_command("project", "create", project, site=site)
            federation.run_command("grant", project, f"researcher@{member_site}", site=site)
            addition = ("project", "add", project, f"{name}:shared")

            if not IS_CONTROL:
                federation.inject_fault("partition", site, "--from", leader)
                if federation.run_command(*addition, "--timeout", "2s", site=site, check=False).returncode != 4:
                    raise RuntimeError("project add did not time out")
            federation.inject_fault("kill", f"{site}-core")
            federation.run_command("publish", root, "--name", name, "--exclude", "patients", site=site)
            if federation.list_rows("project", "list", f"{name}:shared/patients", site=site):
                raise RuntimeError("the addition committed before the link recovered")
            if IS_CONTROL:
                federation.run_command(*addition, site=site)
            federation.inject_fault("heal")
            time.sleep(2)
            federation.inject_fault("start", f"{site}-core")

            result = federation.run_command("cat", f"{project}:{name}/shared/patients", site=member_site, check=False)
            check_promise(
                result.returncode != 0,
                f"no project served the file after publish --exclude, but once the link had recovered a member read {result.stdout!r}",
            )


run_reproduction(run_scenario)
