package format

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// runJobCommands logs each kind of command for jobs.
func runJobCommands(t *testing.T, federation *simtest.Federation) {
	publish := []string{"publish", federation.WriteFiles(t, "scheduled", map[string][]byte{"file": fileVersions[0]}), "--name", "scheduled"}
	federation.RunAsUser(t, ownerSite, publish...)
	federation.RunAsUser(t, ownerSite, "protect", "scheduled:", "--every", "1h")
	federation.RunAsUser(t, ownerSite, "unprotect", "scheduled:file")
	federation.RunAsUser(t, ownerSite, "protect", "scheduled:file")
	federation.RunAsUser(t, ownerSite, "unprotect", "scheduled:file")
	federation.RunAsUser(t, ownerSite, "unprotect", "scheduled:", "--undo")
	federation.RunAsUser(t, ownerSite, "publish", federation.WriteFiles(t, "detached", map[string][]byte{"file": fileVersions[0]}), "--name", "detached")
	federation.RunAsUser(t, ownerSite, "project", "create", "parts")
	federation.RunAsUser(t, ownerSite, "project", "add", "parts", "scheduled:", "detached:")
	var started struct {
		JobID uint64 `json:"job_id"`
	}
	require.NoError(t, federation.RunAsUser(t, ownerSite, "protect", "parts:", "--detach", "--json").DecodeJSON(&started))
	federation.RunAsUser(t, ownerSite, "job", "wait", fmt.Sprint(started.JobID))
	federation.RunAsUser(t, ownerSite, "protect", "scheduled:", "--every", "off")
	federation.RunAsUser(t, ownerSite, "protect", "scheduled:file", "--every", "1h")
	federation.RunAsUser(t, ownerSite, "unpublish", "scheduled")
	federation.RunAsUser(t, ownerSite, publish...)
	// The agent's next listing finds the fenced schedule, and has its end logged.
	federation.RunAsUser(t, ownerSite, "protect", "scheduled:", "--every", "1h")
	federation.RunAsUser(t, ownerSite, "protect", "scheduled:", "--every", "off")
	runDuplicateUpdates(t, federation)
}

// runDuplicateUpdates records a duplicate of a project's item, and then its absence.
func runDuplicateUpdates(t *testing.T, federation *simtest.Federation) {
	root := federation.WriteFiles(t, "duplicated", map[string][]byte{"saved/file": fileVersions[0]})
	federation.RunAsUser(t, ownerSite, "publish", root, "--name", "duplicated")
	federation.RunAsUser(t, ownerSite, "project", "create", "duplicates")
	federation.RunAsUser(t, ownerSite, "project", "add", "duplicates", "duplicated:")
	schedule := []string{"protect", "duplicated:saved", "--every", "1h", "--update-project", "duplicates"}
	require.NoError(t, os.Link(filepath.Join(root, "saved/file"), filepath.Join(root, "unsaved")))
	federation.RunAsUser(t, ownerSite, schedule...)
	require.NoError(t, os.Remove(filepath.Join(root, "unsaved")))
	federation.RunAsUser(t, ownerSite, schedule...)
	federation.RunAsUser(t, ownerSite, "protect", "duplicated:saved", "--every", "off")
}
