package protect

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/network/keyclient"
	"github.com/fedstore/fedstore/internal/server/node"
)

// tableTimeout bounds one read of pages or seeds, after which a file is sent without them. It is below a
// command's default timeout.
const tableTimeout = 30 * time.Second

// ownerReader implements savedBlobs with the credential of the collection's agent.
type ownerReader struct {
	runtime        *node.Runtime
	collectionName string
	keys           *keyclient.Client
	engine         *fetch.Engine
}

func newOwnerReader(runtime *node.Runtime, collectionName string) *ownerReader {
	engine := fetch.NewEngine(fetch.NewRemote(runtime.Core, runtime.Dialer, runtime.Trust), tableTimeout)
	return &ownerReader{runtime, collectionName, keyclient.New(runtime.Dialer, runtime.Trust), engine}
}

func (r *ownerReader) openBase(ctx context.Context, plan *pb.BlobPlan) (*baseBlob, error) {
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	table, err := r.engine.OpenTable(ctx, r.collectionName, plan.GetPredecessor())
	if err != nil {
		return nil, err
	}
	readPages := func(ctx context.Context, pages []blob.Node) ([][]blob.Node, error) {
		ctx, cancel := context.WithTimeout(ctx, tableTimeout)
		defer cancel()
		return table.ReadPages(ctx, pages)
	}
	return newBaseBlob(plan, table.Blob.GetRoot(), table.RootChildren, readPages), nil
}

func (r *ownerReader) getSeeds(ctx context.Context, keyID uint64, stripeIDs []uint64) (map[uint64]pack.Seed, error) {
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	epoch, err := pb.NewKeysClient(r.runtime.Core).GetKeyEpoch(ctx, &pb.KeyEpochRequest{KeyId: keyID})
	if err != nil {
		return nil, err
	}
	return r.keys.GetPackSeeds(ctx, epoch, r.collectionName, stripeIDs)
}
