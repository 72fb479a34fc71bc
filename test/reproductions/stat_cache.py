"""The loss of an agent's stat cache, as after the replacement of its disk."""
import shutil

from harness import Federation, wait_until


def delete_stat_cache(federation: Federation, site: str, collection: str) -> None:
    """Restart the agent of site without its cache, and wait until it serves the owner of collection again."""
    federation.inject_fault("kill", f"{site}-agent")
    directories = list(federation.get_site_directory(site).rglob("cache-v*"))
    assert directories, f"{site} has no stat cache"
    for directory in directories:
        shutil.rmtree(directory)
    federation.inject_fault("start", f"{site}-agent")
    assert wait_until(lambda: federation.run_command("compact", collection, site=site, check=False).returncode == 0, 60)
