"""Queries and commands that the scripts of this directory share."""

import json
import os
import sys
import urllib.error
import urllib.request
from typing import Any

from harness import Federation, wait_until


def try_command(federation: Federation, *arguments: Any, site: str, role: str = "user", timeout: str = "10s") -> Any:
    """Run a command with --timeout, and return its result whatever the exit code."""
    return federation.run_command(*arguments, "--timeout", timeout, site=site, role=role, check=False)


def get_status(federation: Federation, site: str) -> Any:
    """Return the JSON of `status` at site, or an empty dictionary after a failure."""
    result = try_command(federation, "status", "--json", site=site, role="admin")
    return json.loads(result.stdout) if result.stdout else {}


def get_groups(federation: Federation, site: str) -> Any:
    """Map each Raft group to its entry in `core status` at site. The result is empty after a failure."""
    result = try_command(federation, "core", "status", "--json", site=site, role="admin")
    return {group["group"]: group for group in json.loads(result.stdout)["groups"]} if result.returncode == 0 else {}


def get_site_state(federation: Federation, site: str, observer_site: str) -> Any:
    return next((entry["state"] for entry in get_status(federation, observer_site).get("sites", []) if entry["name"] == site), None)


def get_health(federation: Federation, site: str) -> Any:
    """Return the HTTP status code and body of /healthz at the core of site, or code 0 without an answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{federation.sites[site]['host']}:7410/healthz", timeout=5) as response:
            return response.status, response.read().decode().strip()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode().strip()
    except OSError as error:
        return 0, str(error)


def get_configuration_path(federation: Federation, site: str, role: str = "core") -> Any:
    return federation.get_site_directory(site) / "config" / f"{role}.toml"


def get_error_text(result: Any) -> Any:
    return result.stderr.decode(errors="replace").strip()[-300:]


def enter_mount_namespace() -> None:
    """Execute the script again in a private mount namespace, unless it already runs in one."""
    if not os.environ.get("REPRODUCTION_HAS_MOUNT_NAMESPACE"):
        environment = {**os.environ, "REPRODUCTION_HAS_MOUNT_NAMESPACE": "1"}
        os.execvpe("unshare", ["unshare", "--mount", "--propagation", "private", sys.executable, "-u", "-B", *sys.argv], environment)


def wait_for_voters(federation: Federation, sites: list[str], timeout_seconds: float = 90) -> Any:
    """Raise RuntimeError unless each of sites votes in every group, and has finished its recovery, within timeout_seconds."""

    def is_voting(site: str) -> Any:
        groups = get_groups(federation, site).values()
        return groups and all(group["voting"] and group["leader"] and not group["recovering"] for group in groups)

    if not wait_until(lambda: all(map(is_voting, sites)), timeout_seconds):
        raise RuntimeError(f"{sites} do not vote in every group after {timeout_seconds} s")
