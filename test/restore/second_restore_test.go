package restore_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// createProject creates a project at site, to which the owner of the collection survey adds its files.
func (f *federation) createProject(name, site string) {
	f.RunAsUser(f.t, site, "project", "create", name)
	f.RunAsUser(f.t, site, "grant", name, sim.GetUser(owner), "--role", "manager")
	f.RunAsUser(f.t, owner, "project", "add", name, "survey:")
}

// requireReaders requires that, of the users of site03 to site05, `cat` serves those of expectedSites and denies the others.
func (f *federation) requireReaders(expectedSites []string, arguments ...string) {
	f.t.Helper()
	for _, site := range []string{"site03", "site04", "site05"} {
		expectedCode := 3
		if slices.Contains(expectedSites, site) {
			expectedCode = 0
		}
		f.RequireExit(f.t, expectedCode, f.GetUserProfile(site), append([]string{"cat"}, arguments...)...)
	}
}

// restoreWithoutReplicas leaves only gateways and stores to tell what followed the backup at path.
func (f *federation) restoreWithoutReplicas(path string) {
	f.resetCores()
	f.deleteResetReplicas(owner)
	f.RunAsAdmin(f.t, owner, "core", "restore", path, "--config", f.getConfigPath(owner, "core"), "--allow-data-loss")
	f.forEachSite(func(site string) error { return f.StartTarget(f.t.Context(), site+"-core") })
}

func TestSecondRestoreKeepsTheTransferOfARepeatedProjectOnlyIfItHadEveryFile(t *testing.T) {
	t.Parallel()
	f := startFederation(t, 5, 2)
	root := f.WriteFiles(t, "survey", map[string][]byte{"secret": []byte("secret")})
	f.saveCollection("survey")
	older := f.takeBackup()
	f.createProject("tagged", "site03")
	f.createProject("frozen", "site03")
	f.RunAsUser(t, "site03", "project", "tag", "tagged", "v1")
	f.RunAsUser(t, "site03", "project", "freeze", "frozen")
	require.NoError(t, os.Remove(filepath.Join(root, "secret")))
	f.RunAsUser(t, owner, "publish", root, "--name", "survey")
	f.RunAsUser(t, owner, "project", "update", "tagged")
	f.createProject("study", "site03")
	f.createProject("inherited", "site03")
	newer := f.takeBackup()
	f.RunAsUser(t, "site03", "transfer", "inherited", sim.GetUser("site05"))

	f.restoreBackup(owner, older)
	f.RunAsUser(t, owner, "publish", root, "--name", "survey")
	for project, site := range map[string]string{"study": "site03", "inherited": "site05", "tagged": "site03", "frozen": "site03"} {
		f.createProject(project, site)
		f.RunAsUser(t, site, "transfer", project, sim.GetUser("site04"))
	}
	f.takeBackup() // The restoring site's replica has the transfers.

	f.restoreHistory(restoretest.Request{Site: owner, BackupPath: newer, DataLossCauses: []string{restoretest.CauseLaterMetadata}})
	restoretest.ConfirmSites(t, f.Federation)
	f.requireReaders(nil, "study:survey/file")
	restoretest.ConfirmEverything(t, f.Federation)
	f.requireReaders([]string{"site04"}, "study:survey/file")
	f.requireReaders([]string{"site04"}, "inherited:survey/file")
	f.waitUntilReadable("survey")
	f.requireReaders([]string{"site03"}, "tagged:survey/secret", "--tag", "v1")
	f.requireReaders([]string{"site03"}, "frozen:survey/secret")
}

func TestSecondRestoreWithoutAReplicaKeepsEachTransferOfACollection(t *testing.T) {
	t.Parallel()
	f := startFederation(t, 5, 2)
	older := f.takeBackup()
	for _, name := range []string{"before", "between", "retracted"} {
		f.RunAsUser(t, owner, "publish", f.WriteFiles(t, name, map[string][]byte{"file": nil}), "--name", name)
	}
	newer := f.takeBackup()
	f.RunAsUser(t, owner, "transfer", "before", sim.GetUser("site02"))
	f.RunAsUser(t, owner, "unpublish", "retracted")

	// The agent registers the collection again, under another ID.
	f.restoreWithoutReplicas(older)
	restoretest.ConfirmEverything(t, f.Federation)
	simtest.WaitUntil(t, func() error {
		return f.RunJSON(t.Context(), f.GetUserProfile(owner), &struct{}{}, "stat", "between:file")
	})
	f.RunAsUser(t, owner, "transfer", "between", sim.GetUser("site02"))

	f.restoreWithoutReplicas(newer)
	restoretest.ConfirmSites(t, f.Federation)
	for range 2 {
		for _, name := range []string{"before", "between", "retracted"} {
			f.RequireExit(t, 3, f.GetUserProfile(owner), "stat", name+":file")
		}
		restoretest.ConfirmEverything(t, f.Federation)
	}
	f.RunAsUser(t, "site02", "stat", "before:file")
	f.RunAsUser(t, "site02", "stat", "between:file")
}

func TestProjectOwnerReadsNoFileOfALargeWithdrawalThatARestoreMayHaveLost(t *testing.T) {
	t.Parallel()
	f := startFederation(t, 5, 2)
	files, removal := map[string][]byte{"public": nil, "secret": nil}, []string{"project", "remove", "study", "survey/secret"}
	for number := range 100 {
		path := fmt.Sprintf("%0100d", number)
		files[path], removal = nil, append(removal, "survey/"+path)
	}
	f.RunAsUser(t, owner, "publish", f.WriteFiles(t, "survey", files), "--name", "survey")
	f.createProject("study", "site03")
	backup := f.takeBackup()
	f.RunAsUser(t, owner, removal...)

	for _, hasReplica := range []bool{true, false} {
		if hasReplica {
			f.restoreHistory(restoretest.Request{Site: owner, BackupPath: backup})
		} else {
			f.restoreWithoutReplicas(backup)
		}
		restoretest.ConfirmEverything(t, f.Federation, owner)
		f.requireReaders(nil, "study:survey/secret")
		restoretest.ConfirmSites(t, f.Federation)
		f.requireReaders(nil, "study:survey/secret")
		restoretest.ConfirmDefaults(t, f.Federation, owner)
		f.requireReaders(nil, "study:survey/secret")
		if !hasReplica {
			require.Contains(t, string(f.RunAsUser(t, owner, "restore", "status", "--all-files").Stdout), "secret")
			f.RunAsUser(t, owner, removal...)
		}
		restoretest.ConfirmEverything(t, f.Federation)
		f.requireReaders(nil, "study:survey/secret")
		f.requireReaders([]string{"site03"}, "study:survey/public")
	}
}
