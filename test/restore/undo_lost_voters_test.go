package restore_test

import "testing"

// The returning voters cache the mistaken registry, in which their sites are lost, before its cores are reset.
func TestLostVotersReturnFromAMistakenRestore(t *testing.T) {
	t.Parallel()
	f, returning := startFederation(t, 5, 2), []string{"site03", "site04", "site05"}
	backup := f.takeBackup()
	f.killCores(owner, "site02", "site03", "site04", "site05")
	f.resetStoppedCores(owner, "site02")
	f.waitForCommand(f.GetAdminProfile(owner), "core", "restore", backup, "--config", f.getConfigPath(owner, "core"), "--allow-data-loss")
	f.startCores(owner, "site02")
	f.waitUntilVoting("site02")
	for _, site := range []string{owner, "site02"} {
		f.waitForCommand(f.GetAdminProfile(site), "restore", "confirm", "--config", f.getConfigPath(site, "gateway"))
	}
	for _, site := range returning {
		f.waitForCommand(f.GetAdminProfile(owner), "site", "declare-lost", site)
		f.waitForCommand(f.GetAdminProfile("site02"), "site", "declare-lost", site)
	}
	f.startCores(returning...)
	for _, site := range returning {
		f.waitForRestoredRegistry(site)
	}
	f.killCores(owner, "site02")
	f.resetStoppedCores(owner, "site02")
	f.startCores(owner, "site02")
	for _, site := range returning {
		f.waitForCommand(f.GetAdminProfile(site), "core", "recover")
	}
	f.waitUntilVoting(owner)
	f.waitForCommand(f.GetUserProfile(owner), "project", "create", "returned")
}
