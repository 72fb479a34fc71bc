package transport

import (
	"context"
	"strconv"

	"google.golang.org/grpc/metadata"
)

const instanceEpochKey = "fedstore-instance-epoch"

// WithInstanceEpoch returns a context whose gRPC calls declare epoch, unless that is 0.
func WithInstanceEpoch(ctx context.Context, epoch uint64) context.Context {
	if epoch == 0 {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, instanceEpochKey, strconv.FormatUint(epoch, 10))
}

// GetInstanceEpoch returns the instance epoch that the caller of a gRPC handler declared, or 0.
func GetInstanceEpoch(ctx context.Context) (epoch uint64) {
	if values := metadata.ValueFromIncomingContext(ctx, instanceEpochKey); len(values) > 0 {
		epoch, _ = strconv.ParseUint(values[0], 10, 64) // A malformed value counts as none.
	}
	return epoch
}
