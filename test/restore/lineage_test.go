package restore_test

import (
	"fmt"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// checkRestoreWithStoppedCores restores a new backup at site02 without resetting the cores of staleSites,
// and checks both histories. It then resets those cores, so that every site has the new history.
func (f *federation) checkRestoreWithStoppedCores(staleSites ...string) {
	const restorer = "site02"
	ctx, backup := f.t.Context(), f.takeBackup()
	var restoredSites []string
	for i := range 5 {
		if site := fmt.Sprintf("site%02d", i+1); !slices.Contains(staleSites, site) {
			restoredSites = append(restoredSites, site)
		}
	}
	f.forEachSite(func(site string) error { return f.KillTarget(ctx, site+"-core") })
	for _, site := range restoredSites {
		f.RunAsAdmin(f.t, site, "core", "reset", "--config", f.getConfigPath(site, "core"))
	}
	restoretest.RestoreBackup(f.t, f.Federation, restoretest.Request{Site: restorer, BackupPath: backup})
	for _, site := range restoredSites {
		require.NoError(f.t, f.StartTarget(ctx, site+"-core"))
	}
	f.waitForHistoryWarning(restoredSites, "")
	for _, site := range staleSites {
		require.NoError(f.t, f.StartTarget(ctx, site+"-core"))
	}

	laterCause := "the cores of " + strings.Join(restoredSites, ", ") + " follow a later"
	earlierCause := "the cores of " + strings.Join(staleSites, ", ") + " have a history from before"
	f.waitForHistoryWarning(staleSites, laterCause)
	f.waitForHistoryWarning(restoredSites, earlierCause)
	f.requireRecoveryRefused(staleSites, laterCause)
	f.requireRecoveryRefused(restoredSites, earlierCause)
	// The refusals waited for the delay of core_waiting.
	f.waitForHistoryWarning(staleSites, laterCause)

	for _, site := range staleSites {
		require.NoError(f.t, f.KillTarget(ctx, site+"-core"))
	}
	for _, site := range staleSites {
		f.RunAsAdmin(f.t, site, "core", "reset", "--config", f.getConfigPath(site, "core"))
		require.NoError(f.t, f.StartTarget(ctx, site+"-core"))
	}
	f.waitForHistoryWarning(slices.Concat(restoredSites, staleSites), "")
	restoretest.ConfirmEverything(f.t, f.Federation)
}

// waitForHistoryWarning waits until the core of each of sites raises histories_differ with cause and does not
// advise `core recover`. If cause is empty, it waits until the core has a current state and no such warning.
func (f *federation) waitForHistoryWarning(sites []string, cause string) {
	f.t.Helper()
	for _, site := range sites {
		simtest.WaitUntil(f.t, func() error {
			if cause == "" {
				if err := f.runAdminCommand(site, &struct{}{}, "core", "backup", f.t.TempDir()+"/backup"); err != nil {
					return err
				}
			}
			var status struct {
				Warnings []struct {
					Kind, Node, Message string
					Critical            bool
				}
			}
			if err := f.runAdminCommand(site, &status, "status"); err != nil {
				return err
			}
			var message string
			var advisesRecovery bool
			for _, warning := range status.Warnings {
				if warning.Node != "core@"+site {
					continue
				}
				advisesRecovery = advisesRecovery || strings.Contains(warning.Message, "core recover")
				if warning.Kind == "histories_differ" {
					require.True(f.t, warning.Critical)
					require.Contains(f.t, warning.Message, "'fedstore core reset'")
					require.Contains(f.t, warning.Message, "If that restore was a mistake")
					message = warning.Message
				}
			}
			if advisesRecovery || (message == "") != (cause == "") || !strings.Contains(message, cause) {
				return fmt.Errorf("the warnings at %s are %+v; expected the cause %q", site, status.Warnings, cause)
			}
			return nil
		})
	}
}

func (f *federation) requireRecoveryRefused(sites []string, cause string) {
	f.t.Helper()
	for _, site := range sites {
		require.ErrorContains(f.t, f.runAdminCommand(site, &struct{}{}, "core", "recover"), cause, site)
	}
}
