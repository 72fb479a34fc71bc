"""P64, past its stated limit: an agent neither indexes nor serves a fedstore credential.

Trigger: a shared directory has a compressed archive of the owner's profile. With --control, it has a plain copy.
"""
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        federation.run_command("publish", federation.write_files("private", {"a": b"not shared"}), "--name", "private", site="site01")
        root, profile = federation.write_files("lab", {"README": b"lab"}), federation.sites["site01"]["user_profile"]
        if IS_CONTROL:
            shutil.copytree(profile, root / "profile")
        else:
            shutil.make_archive(str(root / "profile"), "zip", profile)
        federation.run_command("publish", root, "--name", "lab", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "lab:", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "study:", output_directory, site="site02")
        fetched_profile = output_directory / "lab/profile"
        if fetched_profile.with_suffix(".zip").exists():
            shutil.unpack_archive(fetched_profile.with_suffix(".zip"), fetched_profile)
            for path in (fetched_profile, *fetched_profile.rglob("*")):
                path.chmod(0o700)
        result = federation.run_command("--profile", fetched_profile, "cat", "private:a", check=False)
        check_promise(result.stdout != b"not shared", "a grantee fetched the owner's profile, and read an unshared collection with it")


run_reproduction(run_scenario)
