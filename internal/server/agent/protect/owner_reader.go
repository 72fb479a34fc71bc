package protect

import (
	"context"
	"errors"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/network/keyclient"
	"github.com/fedstore/fedstore/internal/server/node"
)

// ownerReader implements savedBlobs with the credential of the collection's agent.
type ownerReader struct {
	runtime        *node.Runtime
	collectionName string
	keys           *keyclient.Client
}

func newOwnerReader(runtime *node.Runtime, collectionName string) *ownerReader {
	return &ownerReader{runtime, collectionName, keyclient.New(runtime.Dialer, runtime.Trust)}
}

func (r *ownerReader) openBase(context.Context, *pb.BlobPlan) (*baseBlob, error) {
	return nil, errors.ErrUnsupported
}

func (r *ownerReader) getSeeds(ctx context.Context, keyID uint64, stripeIDs []uint64) (map[uint64]pack.Seed, error) {
	ctx, cancel := context.WithTimeout(ctx, coreTimeout)
	defer cancel()
	epoch, err := pb.NewKeysClient(r.runtime.Core).GetKeyEpoch(ctx, &pb.KeyEpochRequest{KeyId: keyID})
	if err != nil {
		return nil, err
	}
	return r.keys.GetPackSeeds(ctx, epoch, r.collectionName, stripeIDs)
}
