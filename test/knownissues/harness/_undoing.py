"""A mistaken restore at site01 behind a partition, and its undoing as in docs/operations/backup.md."""

from __future__ import annotations

import os
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

from _procedures import confirm_sites, require, reset_core, run_restore, run_until_success
from harness import Federation

OWNER_SITE = "site01"
CONTENT = b"Jane Doe,positive\n"


def take_backup(federation: Federation) -> Path:
    path = federation.work_directory / "core.backup"
    federation.run_command("core", "backup", path, site=OWNER_SITE, role="admin")
    return path


def run_as(federation: Federation, profile_name: str, *arguments: object) -> subprocess.CompletedProcess[bytes]:
    environment = {**os.environ, "FEDSTORE_PROFILE": str(federation.work_directory / profile_name)}
    return subprocess.run([str(federation.binary), *map(str, arguments)], env=environment, capture_output=True, timeout=120)


def create_profile(federation: Federation, site: str, user: str, profile_name: str, *flags: str) -> None:
    token_path = federation.work_directory / "token"
    token_path.write_bytes(run_until_success(federation, "user", "add", user, *flags, site=site, role="admin"))
    result = run_as(federation, profile_name, "login", "--token-file", token_path)
    require(result.returncode == 0, f"login of {user} failed: {result.stderr!r}")


def begin_restore(federation: Federation, backup_path: Path, sites: list[str]) -> None:
    """Cut sites off, stop their cores, restore backup_path at OWNER_SITE, and confirm it at sites."""
    federation.inject_fault("partition", ",".join(sites))
    for site in sites:
        federation.inject_fault("kill", f"{site}-core")
    reset_core(federation, OWNER_SITE)
    silent_sites = ",".join(site for site in federation.sites if site != OWNER_SITE)
    result = run_restore(federation, OWNER_SITE, backup_path, "--without-site", silent_sites, "--source-only", "--allow-data-loss")
    require(result.returncode == 0, f"the restore failed: {result.stderr!r}")
    federation.inject_fault("start", f"{OWNER_SITE}-core")
    confirm_sites(federation, sites)
    run_until_success(federation, "restore", "confirm", "--keep-sharing", site=OWNER_SITE)


def undo_restore(federation: Federation, sites: list[str]) -> None:
    """Reset and start the cores of sites. Return 10 s after OWNER_SITE has written to the surviving history."""
    federation.inject_fault("kill", f"{OWNER_SITE}-core")
    for site in sites:
        reset_core(federation, site)
    federation.inject_fault("heal")
    for site in sites:
        federation.inject_fault("start", f"{site}-core")
    for site in sites:
        run_until_success(federation, "project", "create", f"returned-{site}", site=site)
    time.sleep(10)


def read_guest_url(federation: Federation, url: str) -> tuple[int, bytes]:
    context = ssl.create_default_context(cafile=federation.run_json("console", site=OWNER_SITE)["ca_file"])
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    try:
        with opener.open(url, timeout=60) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()
