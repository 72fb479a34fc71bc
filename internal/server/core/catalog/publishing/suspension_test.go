package publishing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/consensus/consensustest"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/server/core/suspension"
	"github.com/fedstore/fedstore/internal/state/access"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// An expected failure: see journal/open-cases-of-version-4.md. An agent of 6960906 scans a suspended collection too, and
// sends the batches of all its collections in one sequence.
func TestBatchOfAConfirmedCollectionMayFollowOneOfASuspendedCollection(t *testing.T) {
	const restoreCommand = "restore, and confirm the site and one collection"
	historyID, machines := principal.NewHistoryID(), catalogtest.NewMachines()
	authority := catalogtest.NewPrincipal(principal.RoleAdmin, "admin")
	authority.Generation = principal.AuthorityGeneration
	machines[raftgroup.Access] = func(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
		if string(entry.Command) != restoreCommand {
			return access.Apply(tx, entry)
		}
		if err := membership.BeginHistory(tx, entry, historyID, entry.Index-1); err != nil {
			return nil, err
		}
		if err := membership.ConfirmSite(tx, entry, authority); err != nil {
			return nil, err
		}
		request := &pb.ConfirmNamesRequest{HistoryId: historyID.Encode(), Names: []string{"confirmed"}}
		return sharing.ApplySuspension(tx, entry, &pb.SuspensionCommand{
			Actor:   &pb.Subject{Site: catalogtest.Alice.Site, Role: string(catalogtest.Alice.Role), Name: catalogtest.Alice.Name},
			Command: &pb.SuspensionCommand_ConfirmNames{ConfirmNames: request},
		})
	}
	federation := transporttest.NewFederation(t, consensustest.Site, "site02")
	core, replica := federation.NewServer(catalogtest.NewPrincipal(principal.RoleCore, "core")), consensustest.StartSingleNode(t, machines)
	catalog := catalogtest.NewCatalog(core.Runtime, replica)
	suspension.Register(core.Server, replica)
	core.Start()
	f := catalogtest.PopulateFixture(t, federation, core.Target, catalog)
	suspendedID, confirmedID := f.RegisterCollection("suspended"), f.RegisterCollection("confirmed")
	_, err := f.Core.Replica.Propose(f.Ctx, consensus.Proposal{Group: raftgroup.Access, Command: []byte(restoreCommand)})
	require.NoError(t, err)
	f.PublishFiles(catalogtest.NewFile(confirmedID, "first", 1))

	var batches []*pb.ChangeBatch
	for _, id := range []uint64{suspendedID, confirmedID} {
		f.Sequence++
		files := []*pb.FileVersion{catalogtest.NewFile(id, "second", 2)}
		batches = append(batches, &pb.ChangeBatch{CollectionId: id, Epoch: f.Epoch, Sequence: f.Sequence, Files: files})
	}
	// The fixture's log indexes show no restore, so the caller's history makes the core check the suspension.
	agent := catalogtest.AliceAgent
	agent.History, agent.Generation = historyID, principal.AuthorityGeneration
	acknowledgements, err := f.SendBatches(agent, batches...)
	require.ErrorContains(t, err, `collection "suspended" is suspended`)
	require.Empty(t, acknowledgements, "the expected failure is absent; update the known issues")
	t.Skip("expected failure: the refusal of one batch ends the stream, and with it the scan of the confirmed collection")
}
