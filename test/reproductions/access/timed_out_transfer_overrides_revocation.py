"""B27, P73: after `revoke` exits with code 0, no delayed earlier command gives the user access again.

The link between the owner's site and the leader of `access` stalls. `transfer PROJECT USER` gives up with exit code 4. Through
another core, `revoke PROJECT USER` exits with code 0, and the user's read is refused. When the link recovers, the abandoned
transfer must not make the revoked user the project's owner.

With --control the command that times out is `grant --role manager`.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

MAX_ATTEMPT_COUNT = 3


def run_scenario() -> None:
    with start_federation() as federation:
        site_order = [site["name"] for site in federation.run_json("status", site="site01", role="admin")["sites"]]
        for attempt_index in range(MAX_ATTEMPT_COUNT):  # The delayed proposal does not arrive in every attempt.
            time.sleep(12)  # The leaders are rebalanced after a start.
            leader = federation.run_json("core", "status", site="site01", role="admin")["groups"][0]["leader"]
            site, member_site = (site_order[(site_order.index(leader) + offset) % len(site_order)] for offset in (1, 3))
            name, project, member = f"survey{attempt_index}", f"study{attempt_index}", f"researcher@{member_site}"
            federation.run_command("publish", federation.write_files(name, {"a": b"secret"}), "--name", name, site=site)
            federation.run_command("project", "create", project, site=site)
            federation.run_command("project", "add", project, f"{name}:", site=site)
            federation.run_command("grant", project, member, site=site)

            federation.inject_fault("partition", site, "--from", leader)
            arguments = ("grant", project, member, "--role", "manager") if IS_CONTROL else ("transfer", project, member)
            abandoned = federation.run_command(*arguments, "--timeout", "2s", site=site, check=False)
            if abandoned.returncode != 4:
                federation.inject_fault("heal")
                continue
            federation.inject_fault("kill", f"{site}-core")
            federation.run_command("revoke", project, member, site=site)
            refused = federation.run_command("cat", f"{project}:{name}/a", site=member_site, check=False)
            federation.inject_fault("heal")
            time.sleep(2)
            federation.inject_fault("start", f"{site}-core")

            result = federation.run_command("cat", f"{project}:{name}/a", site=member_site, check=False)
            repeated = federation.run_command("revoke", project, member, site=site, check=False)
            print(f"attempt {attempt_index + 1}: cat exited with code {refused.returncode}, then {result.returncode}")
            check_promise(
                result.returncode != 0,
                f"{arguments[0]} exited with code 4, and then revoke with code 0, but the revoked user read {result.stdout!r}; "
                f"another revoke exits with code {repeated.returncode}: {repeated.stderr!r}",
            )


run_reproduction(run_scenario)
