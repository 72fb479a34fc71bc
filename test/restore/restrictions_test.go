package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestGatewaysAndAgentsKeepRestrictionsWithoutAnyReplica(t *testing.T) {
	t.Parallel()
	topology, ctx := sim.NewTopology(5), t.Context()
	topology.RoundTripMS = new(2.0)
	for i := range topology.Sites {
		topology.Sites[i].DiskCount, topology.Sites[i].Regions = new(2), []string{"valley", "north"}
	}
	topology.Sites[4].Regions = []string{"valley"}
	f := &federation{Federation: simtest.Start(t, topology), t: t}
	f.RunAsUser(t, owner, "publish", f.WriteFiles(t, "data", map[string][]byte{"file": nil}), "--name", "data")
	f.RunAsUser(t, owner, "project", "create", "study")
	f.RunAsUser(t, owner, "project", "add", "study", "data:")
	f.RunAsUser(t, owner, "project", "create", "given")
	backup := f.takeBackup()
	f.RunAsUser(t, owner, "transfer", "given", sim.GetUser("site02"))
	f.RunAsAdmin(t, "site03", "user", "disable", "researcher")
	f.RunAsAdmin(t, "site04", "user", "revoke-credentials", "researcher")
	root := f.WriteFiles(t, "survey", map[string][]byte{"patients/a": []byte("first"), "secret": []byte("secret")})
	f.RunAsUser(t, owner, "publish", root, "--name", "survey", "--exclude", "secret")
	f.RunAsUser(t, owner, "protect", "survey:patients", "--region", "north")

	require.NoError(t, f.KillTarget(ctx, owner+"-agent"))
	f.resetCores()
	f.deleteResetReplicas(owner)
	restoretest.RestoreBackup(t, f.Federation, restoretest.Request{Site: owner, BackupPath: backup})
	f.forEachSite(func(site string) error { return f.StartTarget(ctx, site) })

	f.requireUserDenied(owner)
	restoretest.ConfirmSites(t, f.Federation)
	refusal := f.RequireExit(t, 3, f.GetUserProfile(owner), "grant", "study", sim.GetUser("site02"))
	require.Contains(t, string(refusal.Stderr), "restore confirm")
	// A transfer shares no file either, until the collection's owner has confirmed it.
	f.RunAsUser(t, owner, "transfer", "study", sim.GetUser("site02"))
	f.RunAsUser(t, "site02", "restore", "confirm", "--keep-sharing")
	f.RequireExit(t, 3, f.GetUserProfile("site02"), "cat", "study:data/file")
	f.RunAsUser(t, "site02", "transfer", "study", sim.GetUser(owner))
	restoretest.ConfirmEverything(t, f.Federation)
	f.requireUserDenied("site03")
	f.requireUserDenied("site04")
	f.RequireExit(t, 3, f.GetUserProfile(owner), "project", "show", "given")
	f.RunAsUser(t, "site02", "project", "show", "given")
	f.WriteFiles(t, "survey", map[string][]byte{"patients/b": []byte("second")})
	simtest.WaitUntil(t, func() error { return f.RunJSON(ctx, f.GetUserProfile(owner), &struct{}{}, "protect", "survey:") })
	f.RequireExit(t, 3, f.GetUserProfile(owner), "stat", "survey:secret")
	f.RunAsUser(t, owner, "grant", "study", sim.GetUser("site05"))
	stripes := simtest.DecodeLines[struct{ Region string }](t, f.RunAsAdmin(t, owner, "stripe", "list", "--json"))
	require.NotEmpty(t, stripes)
	for _, stripe := range stripes {
		require.Equal(t, "north", stripe.Region)
	}
}
