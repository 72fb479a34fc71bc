package format

import (
	"fmt"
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
}
