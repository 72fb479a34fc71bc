"""P45, P46, B30: `publish --region R` exits 0 only when nothing is stored outside R, and a region never widens.

The owner moves a dataset: `unpublish`, then `publish NEW_ROOT --region R`. With --control the root stays the same.
"""
import os

from harness import IS_CONTROL, Federation, check_promise, run_reproduction, start_federation

FILE_SIZE = 4_000_000
NORTH_SITES = {"site01", "site02", "site03", "site04"}


def get_site_settings(number: int) -> str:
    return "disk_count = 4\nregions = " + ('["valley", "north"]' if number <= 4 else '["valley"]')


def list_outside_sites(federation: Federation) -> dict[int, list[str]]:
    """Map each stripe ID to its sites outside NORTH_SITES, if it has any."""
    return {
        stripe["id"]: sorted(outside_sites)
        for stripe in federation.list_rows("stripe", "list", site="site01", role="admin")
        if (outside_sites := {fragment["site"] for fragment in stripe["fragments"]} - NORTH_SITES)
    }


def republish_collection(federation: Federation, name: str, first_region: str, second_region: str) -> tuple[int, str]:
    """Return the exit code of the second publish, and the name of its directory."""
    root = federation.write_files(name, {"patients": os.urandom(FILE_SIZE)})
    federation.run_command("publish", root, "--name", name, "--region", first_region, site="site01")
    federation.run_command("protect", f"{name}:", site="site01")
    federation.run_command("unpublish", name, site="site01")
    if not IS_CONTROL:
        root = root.rename(root.with_name(f"{name}-moved"))
    result = federation.run_command("publish", root, "--name", name, "--region", second_region, site="site01", check=False)
    return result.returncode, root.name


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings) as federation:
        violations = []
        exit_code, _ = republish_collection(federation, "narrowed", "valley", "north")
        earlier_stripes = list_outside_sites(federation)
        if exit_code == 0 and earlier_stripes:
            violations.append(f"publish --region north exited with code 0, with fragments outside north: {earlier_stripes}")

        exit_code, directory_name = republish_collection(federation, "widened", "north", "valley")
        if exit_code == 0:
            federation.write_files(directory_name, {"patients": os.urandom(FILE_SIZE)})
            federation.run_command("protect", "widened:", site="site01", check=False)
            new_stripes = {key: sites for key, sites in list_outside_sites(federation).items() if key not in earlier_stripes}
            violations.append(f"a collection with stripes was widened from north to valley; new fragments outside north: {new_stripes}")
        check_promise(not violations, "; ".join(violations))


run_reproduction(run_scenario)
