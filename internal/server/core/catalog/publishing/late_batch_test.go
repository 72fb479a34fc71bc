package publishing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// An expected failure: see journal/leads/restore.md.
func TestBatchThatWasAuthorizedBeforeATransferIsRejected(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	r := &view.Request{Core: f.Services.(interface{ getCore() *view.Core }).getCore(), Caller: catalogtest.AliceAgent}
	batch := &pb.ChangeBatch{Epoch: f.Epoch, Sequence: 1, CollectionId: id, Files: []*pb.FileVersion{catalogtest.NewFile(0, "a", 1)}}
	proposal, err := prepareBatch(f.Ctx, r, batch)
	require.NoError(t, err)
	transfer := &pb.ChangeNameRequest{Name: "data", NewOwner: catalogtest.Bob.GetAddress()}
	_, err = f.ConnectClients(catalogtest.Alice).TransferName(f.Ctx, transfer)
	require.NoError(t, err)
	_, err = r.Replica.Propose(f.Ctx, proposal)
	require.NoError(t, err, "the expected failure is absent; update docs/known-issues.md")
	t.Skip("expected failure: a transfer commits no fence in the collection's shard")
}

func (s *Service) getCore() *view.Core { return s.core }
