"""Steps of the reproductions that remove and erase all disks of a store."""
import shutil
from pathlib import Path
from typing import Any

from harness import Federation, check_promise, wait_until

SITE = "site03"


def list_sealed_disks(federation: Federation) -> list[Any]:
    """Return the fragment disks of SITE, once each has a sealed copy of the gateway's credentials."""
    disks = [disk for disk in federation.sites[SITE]["disks"] if disk["holds"] == "fragments"]
    paths = [Path(disk["path"]) / "gateway/state/credentials" for disk in disks]
    assert wait_until(lambda: all(path.exists() and path.read_bytes().startswith(b"FSST\x02") for path in paths), 60), "not sealed after 60 s"
    return disks


def check_keys_survive_erasure(federation: Federation, disks: list[Any]) -> None:
    """Shut SITE down, erase disks and one metadata disk, and read the site's authority."""
    directory = federation.get_site_directory(SITE)
    federation.inject_fault("kill", SITE)
    for path in [*(Path(disk["path"]) for disk in disks), directory / "metadata2"]:
        shutil.rmtree(path)
        path.mkdir()
    result = federation.run_command(
        "--profile", federation.work_directory / "profile", "site", "create-admin", "--config", directory / "config/gateway.toml", check=False)
    check_promise(b"it is sealed" not in result.stderr, f"the site's keys are lost: {result.stderr!r}")
    assert result.returncode == 0, result.stderr
