package format

import (
	"testing"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// runJobCommands logs each kind of command for jobs.
func runJobCommands(t *testing.T, federation *simtest.Federation) {
	publish := []string{"publish", federation.WriteFiles(t, "scheduled", map[string][]byte{"file": fileVersions[0]}), "--name", "scheduled"}
	federation.RunAsUser(t, ownerSite, publish...)
	federation.RunAsUser(t, ownerSite, "protect", "scheduled:", "--every", "1h")
	federation.RunAsUser(t, ownerSite, "unprotect", "scheduled:file")
	federation.RunAsUser(t, ownerSite, "unprotect", "scheduled:", "--undo")
	federation.RunAsUser(t, ownerSite, "protect", "scheduled:", "--every", "off")
	federation.RunAsUser(t, ownerSite, "protect", "scheduled:file", "--every", "1h")
	federation.RunAsUser(t, ownerSite, "unpublish", "scheduled")
	federation.RunAsUser(t, ownerSite, publish...)
	// The agent's next listing finds the fenced schedule, and has its end logged.
	federation.RunAsUser(t, ownerSite, "protect", "scheduled:", "--every", "1h")
	federation.RunAsUser(t, ownerSite, "protect", "scheduled:", "--every", "off")
}
