package web

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// accessTable has a row for each way of ending the reader's access, and a column for each probe of openInterfaces.
// The reader manages the project, and has created the guest.
// "denied" never succeeds and is refused; "fails" never succeeds, but may time out; "kept" is not affected.
const accessTable = `
	command            cat    agent  stores s3     console archive s3-2   console-2 grant  publish approval guest
	revoke             denied denied denied denied denied  denied  denied denied    denied kept    kept     denied
	group-remove       denied denied denied denied denied  denied  denied denied    denied kept    kept     denied
	group-delete       denied denied denied denied denied  denied  denied denied    denied kept    kept     denied
	membership-expiry  denied denied denied denied denied  denied  denied denied    denied kept    kept     denied
	revoke-group       denied denied denied denied denied  denied  denied denied    denied kept    kept     denied
	demote             kept   kept   kept   kept   kept    kept    kept   kept      denied kept    kept     denied
	revoke-collection  denied denied denied denied denied  denied  denied denied    kept   kept    kept     kept
	project-delete     denied denied denied denied denied  denied  denied denied    denied kept    kept     denied
	project-remove     denied denied denied denied denied  denied  denied denied    kept   kept    kept     denied
	unpublish          denied denied kept   denied denied  denied  denied denied    kept   kept    kept     denied
	transfer           denied denied denied denied denied  denied  denied denied    denied kept    kept     denied
	disable            denied denied denied denied denied  denied  denied denied    denied denied  kept     denied
	revoke-credentials denied denied denied denied denied  denied  denied denied    denied denied  kept     denied
	revoke-node        kept   kept   kept   kept   kept    kept    denied denied    kept   kept    kept     kept
	expel              denied fails  fails  fails  fails   fails   fails  fails     denied fails   denied   fails
	replace-authority  denied fails  fails  fails  fails   fails   fails  fails     denied fails   denied   fails
	guest-revoke       kept   kept   kept   kept   kept    kept    kept   kept      kept   kept    kept     denied
	guest-expiry       kept   kept   kept   kept   kept    kept    kept   kept      kept   kept    kept     denied
	guest-forbid       kept   kept   kept   kept   kept    kept    kept   kept      kept   kept    kept     denied
	site-forbid        kept   kept   kept   kept   kept    kept    kept   kept      kept   kept    kept     denied
	tag-delete         kept   kept   kept   kept   kept    kept    kept   kept      kept   kept    kept     denied`

// unservedTimeout is how long a probe that may time out is given to succeed.
const unservedTimeout = 3 * time.Second

// accessLifetime is that of an expiring guest or membership. The probes must succeed once within it.
const accessLifetime = 30 * time.Second

type accessChange struct {
	// needsReaderSite is set for a command of the reader's site, which cannot run while that is cut off, and for an expiry.
	needsReaderSite bool
	// prepareChange returns the function that ends the access.
	prepareChange func(t *testing.T, f *simtest.Federation) (endAccess func())
}

func newOwnerChange(arguments ...string) accessChange {
	return accessChange{false, func(t *testing.T, f *simtest.Federation) func() {
		return func() { f.RunAsUser(t, ownerSite, arguments...) }
	}}
}

func newAdminChange(arguments ...string) accessChange {
	return accessChange{true, func(t *testing.T, f *simtest.Federation) func() {
		return func() { f.RunAsAdmin(t, readerSite, arguments...) }
	}}
}

func newApprovals(t *testing.T, f *simtest.Federation, arguments ...string) func() {
	return func() {
		f.RunAsAdmin(t, ownerSite, arguments...)
		f.RunAsAdmin(t, "site03", arguments...)
	}
}

// newGroupChange first replaces the reader's grant with one through a group.
func newGroupChange(arguments ...string) accessChange {
	return accessChange{false, func(t *testing.T, f *simtest.Federation) func() {
		grantThroughGroup(t, f)
		return func() { f.RunAsUser(t, ownerSite, arguments...) }
	}}
}

func grantThroughGroup(t *testing.T, f *simtest.Federation) {
	f.RunAsUser(t, ownerSite, "group", "create", "lab")
	f.RunAsUser(t, ownerSite, "group", "add", "lab", sim.GetUser(readerSite))
	f.RunAsUser(t, ownerSite, "grant", "study", "group:lab", "--role", "manager")
	f.RequireExit(t, 3, f.GetUserProfile(ownerSite), "revoke", "study", sim.GetUser(readerSite))
}

// newExpiryWait returns a function that waits until an accessLifetime that has just begun is over.
func newExpiryWait(*testing.T, *simtest.Federation) func() {
	expiry := time.Now().Add(accessLifetime + time.Second) // A guest's expiry is rounded up.
	return func() { time.Sleep(time.Until(expiry)) }
}

var accessChanges = map[string]accessChange{
	"guest-expiry": {true, newExpiryWait},
	"membership-expiry": {true, func(t *testing.T, f *simtest.Federation) func() {
		grantThroughGroup(t, f)
		f.RunAsUser(t, ownerSite, "group", "add", "lab", sim.GetUser(readerSite), "--expires", accessLifetime.String())
		waitForExpiry := newExpiryWait(t, f)
		return func() {
			waitForExpiry()
			// docs/promises.md ends the access once the expiry is logged.
			simtest.WaitUntil(t, func() error {
				if group := f.RunAsUser(t, ownerSite, "group", "show", "lab").Stdout; bytes.Contains(group, []byte(sim.GetUser(readerSite))) {
					return fmt.Errorf("the group still has the reader: %s", group)
				}
				return nil
			})
		}
	}},
	"group-remove":      newGroupChange("group", "remove", "lab", sim.GetUser(readerSite)),
	"group-delete":      newGroupChange("group", "delete", "lab"),
	"revoke-group":      newGroupChange("revoke", "study", "group:lab"),
	"revoke-collection": newOwnerChange("revoke", "data", sim.GetUser(readerSite)),
	"demote":            newOwnerChange("grant", "study", sim.GetUser(readerSite), "--role", "reader"),
	"guest-forbid":      newOwnerChange("guest", "forbid", "data"),
	"tag-delete":        newOwnerChange("project", "tag", "study", "v1", "--delete"),
	"site-forbid": {false, func(t *testing.T, f *simtest.Federation) func() {
		return func() { f.RunAsAdmin(t, ownerSite, "guest", "forbid") }
	}},
	"guest-revoke": {false, func(t *testing.T, f *simtest.Federation) func() {
		guest := simtest.DecodeLines[guestLink](t, f.RunAsUser(t, ownerSite, "guest", "list", "study", "--json"))[0]
		return func() { f.RunAsUser(t, ownerSite, "guest", "revoke", "study", guest.ID) }
	}},
	"project-delete":     newOwnerChange("project", "delete", "study"),
	"revoke":             newOwnerChange("revoke", "study", sim.GetUser(readerSite)),
	"project-remove":     newOwnerChange("project", "remove", "study", "data/saved", "data/unsaved"),
	"unpublish":          newOwnerChange("unpublish", "data"),
	"disable":            newAdminChange("user", "disable", sim.GetUser(readerSite)),
	"revoke-credentials": newAdminChange("user", "revoke-credentials", sim.GetUser(readerSite)),
	"revoke-node": {true, func(t *testing.T, f *simtest.Federation) func() {
		return func() {
			f.RunAsAdmin(t, readerSite, "site", "revoke-node", "gateway", "gateway2")
			time.Sleep(2 * time.Second) // docs/guides/s3.md allows that.
		}
	}},
	"transfer": {true, func(t *testing.T, f *simtest.Federation) func() {
		f.RunAsUser(t, ownerSite, "guest", "allow", "data")
		f.RunAsUser(t, ownerSite, "transfer", "study", sim.GetUser(readerSite))
		return func() { f.RunAsUser(t, readerSite, "transfer", "study", sim.GetUser(ownerSite)) }
	}},
	"expel": {false, func(t *testing.T, f *simtest.Federation) func() {
		return newApprovals(t, f, "site", "expel", readerSite)
	}},
	"replace-authority": {false, func(t *testing.T, f *simtest.Federation) func() {
		var request struct {
			ID string `json:"request_id"`
		}
		require.NoError(t, f.RunJSON(t.Context(), f.GetAdminProfile(readerSite), &request,
			"site", "replace-authority", "--config", getConfigPath(f, readerSite, "gateway")))
		return newApprovals(t, f, "site", "approve", request.ID)
	}},
}

// checkCells runs the probe of each cell concurrently.
func checkCells(t *testing.T, phase string, probes map[string]accessProbe, cells map[string]string) {
	var running sync.WaitGroup
	for column, expected := range cells {
		running.Go(func() {
			timeout := simtest.Timeout
			if expected == "fails" {
				timeout = unservedTimeout
			}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			assert.NoError(t, sim.RetryUntilSuccess(ctx, func() error {
				isRefusal, err := probes[column](ctx)
				if expected == "kept" {
					return err
				}
				assert.Error(t, err, "%s: %s still has access", phase, column)
				if isRefusal || expected == "fails" {
					return nil
				}
				return err
			}), "%s: %s is not %s", phase, column, expected)
		})
	}
	running.Wait()
}

// restoreBackup restores path at the owner's site, whose core stops last and so has every change.
func restoreBackup(t *testing.T, f *simtest.Federation, path string) {
	sites := []string{readerSite, "site03", "site04", "site05", ownerSite}
	for _, site := range sites {
		require.NoError(t, f.KillTarget(t.Context(), site+"-core"))
		f.RunAsAdmin(t, site, "core", "reset", "--config", getConfigPath(f, site, "core"))
	}
	restoretest.RestoreBackup(t, f, restoretest.Request{Site: ownerSite, BackupPath: path, GoneSites: []string{readerSite}})
	for _, site := range slices.Backward(sites) {
		require.NoError(t, f.StartTarget(t.Context(), site+"-core"))
	}
	restoretest.ConfirmEverything(t, f)
}

// repeatGrant does what an owner may do after a restore. A grant to a disabled or expelled user is refused.
func repeatGrant(t *testing.T, f *simtest.Federation) {
	simtest.WaitUntil(t, func() error {
		result, err := f.RunCommand(t.Context(), f.GetUserProfile(ownerSite),
			"grant", "study", sim.GetUser(readerSite), "--role", "manager")
		if result.ExitCode == 3 {
			return nil
		}
		return err
	})
}

func TestEveryEndOfAccessHoldsAtEveryInterface(t *testing.T) {
	t.Parallel()
	lines := strings.Split(strings.TrimSpace(accessTable), "\n")
	columns := strings.Fields(lines[0])[1:]
	require.Len(t, lines[1:], len(accessChanges))
	for _, line := range lines[1:] {
		row := strings.Fields(line)
		t.Run(row[0], func(t *testing.T) {
			t.Parallel()
			require.Len(t, row[1:], len(columns))
			require.Subset(t, []string{"denied", "fails", "kept"}, row[1:])
			before, after, unserved := map[string]string{}, map[string]string{}, map[string]string{}
			for i, column := range columns {
				before[column], after[column] = "kept", row[i+1]
				if after[column] != "kept" {
					unserved[column] = "fails"
				}
			}
			f := startFederation(t, 5, map[string][]byte{"saved": []byte("saved"), "unsaved": []byte("unsaved")})
			f.RunAsUser(t, ownerSite, "protect", "data:saved")
			f.RunAsUser(t, ownerSite, "grant", "study", sim.GetUser(readerSite), "--role", "manager")
			f.RunAsUser(t, ownerSite, "project", "tag", "study", "v1", "--allow-unprotected")
			root := client.Target{Name: "study", Path: "data"}
			if row[0] == "revoke-collection" {
				root = client.Target{Name: "data"}
				f.RunAsUser(t, ownerSite, "grant", "data", sim.GetUser(readerSite))
			}
			probes, change := openInterfaces(t, f, root), accessChanges[row[0]]
			require.ElementsMatch(t, columns, slices.Collect(maps.Keys(probes)))
			if row[0] == "guest-expiry" {
				probes["guest"] = newGuestProbe(t, createExpiringGuest(t, f, readerSite, "v1", accessLifetime))
			}
			endAccess := change.prepareChange(t, f)
			checkCells(t, "before", probes, before)
			backupPath := filepath.Join(t.TempDir(), "backup")
			f.RunAsAdmin(t, ownerSite, "core", "backup", backupPath)

			if change.needsReaderSite {
				endAccess()
				checkCells(t, "at once", probes, after)
			}
			require.NoError(t, f.ReplacePartitions([]string{readerSite}))
			if !change.needsReaderSite {
				endAccess()
			}
			checkCells(t, "cut off", probes, unserved)
			require.NoError(t, f.HealPartitions())
			checkCells(t, "reconnected", probes, after)

			require.NoError(t, f.KillTarget(t.Context(), readerSite))
			require.NoError(t, f.StartTarget(t.Context(), readerSite))
			after["console"], after["archive"] = "fails", "fails" // A restart ends every session.
			checkCells(t, "restarted", probes, after)

			restoreBackup(t, f, backupPath)
			if !slices.Contains([]string{"revoke", "demote", "transfer", "group-remove", "group-delete", "membership-expiry", "revoke-group"}, row[0]) {
				repeatGrant(t, f)
			}
			after["approval"] = "denied" // A restore ends every pending approval.
			checkCells(t, "restored", probes, after)
		})
	}
}
