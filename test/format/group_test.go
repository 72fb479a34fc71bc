package format

import (
	"strings"
	"testing"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// runGroupCommands gets each command for groups, collections' grants, descriptions and guests accepted.
func runGroupCommands(t *testing.T, federation *simtest.Federation) {
	root := federation.WriteFiles(t, "granted", map[string][]byte{"file": fileVersions[0]})
	for line := range strings.Lines(strings.NewReplacer("ROOT", root, "READER", sim.GetUser(readerSite)).Replace(`publish ROOT --name granted
		project create described
		project add described granted:
		project tag described v1 --allow-unprotected
		project describe described --title Cited --creator Doe --listed
		group create lab
		group add lab READER --expires 1d
		grant described group:lab --role manager
		group add lab READER --expires 2d
		grant granted READER
		grant granted READER --role manager --with-snapshots
		grant granted READER --expires 1d
		guest allow granted`)) {
		federation.RunAsUser(t, ownerSite, strings.Fields(line)...)
	}
	federation.RunAsAdmin(t, ownerSite, "guest", "allow")
	for _, site := range []string{ownerSite, readerSite} {
		federation.RunAsUser(t, site, "guest", "create", "described", "--tag", "v1", "--expires", "1d")
	}
	federation.RequireExit(t, 3, federation.GetUserProfile(readerSite), "transfer", "granted", sim.GetUser(readerSite))
	// The first new owner is a member, and the second is none.
	federation.RunAsUser(t, ownerSite, "transfer", "group:lab", sim.GetUser(readerSite))
	federation.RunAsUser(t, readerSite, "transfer", "group:lab", sim.GetUser(ownerSite))
	federation.RunAsUser(t, ownerSite, "group", "add", "lab", sim.GetUser(readerSite))
	federation.RunAsUser(t, ownerSite, "group", "remove", "lab", sim.GetUser(readerSite))
	federation.RunAsUser(t, ownerSite, "transfer", "group:lab", sim.GetUser(readerSite))
	federation.RunAsUser(t, readerSite, "group", "delete", "lab")
	federation.RunAsUser(t, ownerSite, "project", "delete", "described")
}
