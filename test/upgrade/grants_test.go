package upgrade

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestGrantsAndAuditsOfTheFirstRelease(t *testing.T) {
	const owner, manager, other, expiry = "site01", "site02", "site03", "2200-01-01T00:00:00Z"
	t.Parallel()
	released := getReleasedExecutable(t)
	simtest.AcquireSlot(t)
	f := startReleasedFederation(t, newTopology(3, 2), released)
	files, addition := map[string][]byte{}, []string{"study"}
	for i := range 300 {
		files[fmt.Sprintf("%03d", i)], addition = []byte{1}, append(addition, fmt.Sprintf("data:%03d", i))
	}
	f.RunAsUser(t, owner, "publish", f.WriteFiles(t, "data", files), "--name", "data")
	f.RunAsUser(t, owner, "project", "create", "study")
	f.RunAsUser(t, owner, "grant", "study", sim.GetUser(manager))
	f.upgradeStopped(t)

	f.RunAsUser(t, owner, "grant", "study", sim.GetUser(manager), "--expires", expiry)
	f.RunAsUser(t, owner, "grant", "study", sim.GetUser(manager), "--role", "manager")
	f.RunAsUser(t, owner, "grant", "study", sim.GetUser(manager))
	require.Contains(t, string(f.RunAsUser(t, owner, "project", "show", "study").Stdout), "(manager, until "+expiry)
	f.RunAsAdmin(t, owner, "user", "add", "visitor")
	f.RequireExit(t, 1, f.GetAdminProfile(owner), "user", "add", "visitor")
	f.RequireExit(t, 3, f.GetUserProfile(manager), "grant", "study", sim.GetUser(other), "--role", "manager")
	f.RequireExit(t, 3, f.GetUserProfile(owner), "revoke", "study", sim.GetUser(other))
	f.RunAsUser(t, owner, append([]string{"project", "add"}, addition...)...)
	f.RunAsUser(t, manager, "fetch", "study:", t.TempDir())
	f.RunAsUser(t, owner, append([]string{"project", "remove"}, addition...)...)
	var actions []string
	simtest.WaitUntil(t, func() error {
		result, err := f.RunCommand(t.Context(), f.GetUserProfile(owner), "audit", "data:299", "--json")
		actions = nil
		for _, record := range simtest.DecodeLines[struct {
			Action string
			Paths  []string
		}](t, result) {
			actions = append(actions, fmt.Sprint(record.Action, record.Paths))
		}
		return err
	})
	require.Subset(t, actions, []string{"add[data/299]", "fetch[data]", "read-origin[data/299]", "remove[data/299]"})
}
