package format

import (
	"testing"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// runMoveCommands moves a collection with an earlier incarnation to another agent and root.
func runMoveCommands(t *testing.T, federation *simtest.Federation) {
	files := map[string][]byte{"file": fileVersions[0]}
	publish := []string{"publish", federation.WriteFiles(t, "unmoved", files), "--name", "moved"}
	federation.RunAsUser(t, ownerSite, publish...)
	federation.RunAsUser(t, ownerSite, "unpublish", "moved")
	federation.RunAsUser(t, ownerSite, publish...)
	move := []string{"publish", federation.WriteFiles(t, "moved", files), "--name", "moved", "--move", "--exclude", "*.tmp"}
	federation.RequireExit(t, 3, federation.GetUserProfile(readerSite), move...)
	federation.RunAsUser(t, ownerSite, "transfer", "moved", sim.GetUser(readerSite))
	for range 2 {
		federation.RunAsUser(t, readerSite, move...)
	}
}
