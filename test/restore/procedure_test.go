package restore_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
)

// waitForCommand repeats a command of profile until it succeeds.
func (f *federation) waitForCommand(profile string, arguments ...string) {
	f.t.Helper()
	simtest.WaitUntil(f.t, func() error {
		_, err := f.RunCommand(f.t.Context(), profile, append(arguments, "--timeout", "5s")...)
		return err
	})
}

func (f *federation) startCores(sites ...string) {
	for _, site := range sites {
		require.NoError(f.t, f.StartTarget(f.t.Context(), site+"-core"))
	}
}

// resetStoppedCores also deletes what `core reset` has moved aside.
func (f *federation) resetStoppedCores(sites ...string) {
	for _, site := range sites {
		f.RunAsAdmin(f.t, site, "core", "reset", "--config", f.getConfigPath(site, "core"))
		f.deleteResetReplicas(site)
	}
}

// waitUntilVoting waits until the core of site is a voter of every group.
func (f *federation) waitUntilVoting(site string) {
	simtest.WaitUntil(f.t, func() error {
		var status struct{ Groups []struct{ Voting bool } }
		err := f.runAdminCommand(site, &status, "core", "status", "--timeout", "5s")
		for _, group := range status.Groups {
			if !group.Voting {
				return errors.New("the core does not vote")
			}
		}
		return err
	})
}

func TestRestoreTakesTheWholeLogOfARunningCore(t *testing.T) {
	t.Parallel()
	f, survivors := startFederation(t, 5, 2), []string{"site04", "site05"}
	backup := f.takeBackup()
	// Without these cores, the commit needs both survivors.
	f.killCores("site02", "site03")
	f.waitForCommand(f.GetUserProfile("site04"), "project", "create", "last")
	f.killCores("site04", "site05", owner)
	f.resetStoppedCores(owner, "site02", "site03")
	f.startCores("site02", "site03", "site04", "site05")
	for _, site := range survivors {
		f.waitForCommand(f.GetAdminProfile(site), "core", "status")
	}
	f.waitForCommand(f.GetAdminProfile(owner), "core", "restore", backup, "--config", f.getConfigPath(owner, "core"), "--allow-data-loss")
	f.startCores(owner)
	f.waitForCommand(f.GetAdminProfile("site04"), "restore", "confirm", "--config", f.getConfigPath("site04", "gateway"))
	f.waitForCommand(f.GetUserProfile("site04"), "restore", "status", "last")
}

func TestResetKeepsAVoterThatARestoreNeeds(t *testing.T) {
	t.Parallel()
	const joined, late = "site02", "site03"
	f := startFederation(t, 3, 2)
	backup := f.takeBackup()
	f.killCores(owner, joined, late)
	f.resetStoppedCores(owner, joined, late)
	f.startCores(joined)
	f.RunAsAdmin(t, owner, "core", "restore", backup, "--config", f.getConfigPath(owner, "core"), "--allow-data-loss")
	f.startCores(owner)
	f.waitUntilVoting(joined)

	f.killCores(joined)
	refusal := f.RequireExit(t, 1, f.GetAdminProfile(joined), "core", "reset", "--config", f.getConfigPath(joined, "core"))
	require.Contains(t, string(refusal.Stderr), "no majority without it")
	f.startCores(joined, late)
	f.waitUntilVoting(late)

	f.killCores(joined)
	f.resetStoppedCores(joined)
	f.startCores(joined)
	f.waitUntilVoting(joined)
}

func TestOneRecoveryEndsAMistakenRestore(t *testing.T) {
	t.Parallel()
	f, returning := startFederation(t, 5, 2), []string{"site03", "site04", "site05"}
	backup := f.takeBackup()
	f.killCores(owner, "site03", "site04", "site05")
	f.resetStoppedCores(owner)
	f.waitForCommand(f.GetAdminProfile(owner), "core", "restore", backup, "--config", f.getConfigPath(owner, "core"), "--allow-data-loss")
	f.startCores(owner)
	f.killCores("site02")
	f.resetStoppedCores("site02")
	f.startCores("site02")
	f.waitUntilVoting("site02")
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

// waitForRestoredRegistry waits until the core of site has cached a registry that follows a restore.
func (f *federation) waitForRestoredRegistry(site string) {
	configuration, err := config.LoadNode(f.getConfigPath(site, "core"))
	require.NoError(f.t, err)
	simtest.WaitUntil(f.t, func() error {
		trust, err := identity.LoadTrust(configuration.OpenState())
		if err == nil && !raftgroup.IsLaterHistory(trust.GetRegistry().GetVersion(), 0) {
			err = errors.New("the cached registry precedes the restore")
		}
		return err
	})
}
