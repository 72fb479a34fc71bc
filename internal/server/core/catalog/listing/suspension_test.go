package listing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/state/access"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

func TestSuspendedProjectIsListedOnlyToItsOwner(t *testing.T) {
	const restoreCommand, confirmCommand = "restore and confirm the site", "confirm the project"
	historyID, machines := principal.NewHistoryID(), catalogtest.NewMachines()
	authority := catalogtest.NewPrincipal(principal.RoleAdmin, "admin")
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
				Actor:   &pb.Subject{Site: catalogtest.Alice.Site, Role: string(catalogtest.Alice.Role), Name: catalogtest.Alice.Name},
				Command: &pb.SuspensionCommand_ConfirmNames{ConfirmNames: request},
			})
		}
		return access.Apply(tx, entry)
	}
	f := catalogtest.NewFixtureWithMachines(t, machines)
	f.PublishFiles(catalogtest.NewFile(f.RegisterCollection("data"), "a", 1))
	f.ShareFiles("study", "data")
	applyCommand := func(command string) {
		_, err := f.Core.Replica.Propose(f.Ctx, consensus.Proposal{Group: raftgroup.Access, Command: []byte(command)})
		require.NoError(t, err)
	}
	listNames := func(user principal.Principal) *pb.ListNamesResponse {
		response, err := f.ConnectClients(user).ListNames(f.Ctx, &pb.Consistency{Linearizable: true})
		require.NoError(t, err)
		return response
	}
	require.Len(t, listNames(catalogtest.Bob).Projects, 1)

	applyCommand(restoreCommand)
	require.Empty(t, listNames(catalogtest.Bob).Projects)
	require.Len(t, listNames(catalogtest.Alice).Projects, 1)
	require.Len(t, listNames(catalogtest.Alice).Collections, 1)

	applyCommand(confirmCommand)
	require.Len(t, listNames(catalogtest.Bob).Projects, 1)
}
