package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/access"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

func TestSuspendedProjectIsListedOnlyToItsOwner(t *testing.T) {
	const restoreCommand, confirmCommand = "restore and confirm the site", "confirm the project"
	historyID, machines := principal.NewHistoryID(), newMachines()
	authority := newPrincipal(principal.RoleAdmin, "admin")
	authority.Generation = principal.AuthorityGeneration
	machines[raftgroup.Access] = func(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
		switch string(entry.Command) {
		case restoreCommand:
			if err := membership.BeginHistory(tx, entry, historyID, entry.Index-1); err != nil {
				return nil, err
			}
			return nil, membership.ConfirmSite(tx, entry, authority)
		case confirmCommand:
			request := &pb.ConfirmNamesRequest{HistoryId: historyID.Encode(), Names: []string{"study"}}
			return sharing.ApplySuspension(tx, entry, &pb.SuspensionCommand{
				Actor:   &pb.Subject{Site: alice.Site, Role: string(alice.Role), Name: alice.Name},
				Command: &pb.SuspensionCommand_ConfirmNames{ConfirmNames: request},
			})
		}
		return access.Apply(tx, entry)
	}
	f := newFixtureWithMachines(t, machines)
	f.publishFiles(newFile(f.registerCollection("data"), "a", 1))
	f.shareFiles("study", "data")
	applyCommand := func(command string) {
		_, err := f.server.replica.Propose(f.ctx, consensus.Proposal{Group: raftgroup.Access, Command: []byte(command)})
		require.NoError(t, err)
	}
	listNames := func(user principal.Principal) *pb.ListNamesResponse {
		response, err := f.connectClients(user).ListNames(f.ctx, &pb.Consistency{Linearizable: true})
		require.NoError(t, err)
		return response
	}
	require.Len(t, listNames(bob).Projects, 1)

	applyCommand(restoreCommand)
	require.Empty(t, listNames(bob).Projects)
	require.Len(t, listNames(alice).Projects, 1)
	require.Len(t, listNames(alice).Collections, 1)

	applyCommand(confirmCommand)
	require.Len(t, listNames(bob).Projects, 1)
}
