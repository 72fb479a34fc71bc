package transport

import (
	"context"
	"strconv"

	"google.golang.org/grpc/metadata"
)

const instanceEpochKey = "fedstore-instance-epoch"

// WithInstanceEpoch returns a context whose gRPC calls declare epoch, unless that is 0.
func WithInstanceEpoch(ctx context.Context, epoch uint64) context.Context {
	return appendNumberHeader(ctx, instanceEpochKey, epoch)
}

// GetInstanceEpoch returns the instance epoch that the caller of a gRPC handler declared, or 0.
func GetInstanceEpoch(ctx context.Context) uint64 { return getNumberHeader(ctx, instanceEpochKey) }

func appendNumberHeader(ctx context.Context, key string, number uint64) context.Context {
	if number == 0 {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, key, strconv.FormatUint(number, 10))
}

func getNumberHeader(ctx context.Context, key string) (number uint64) {
	if values := metadata.ValueFromIncomingContext(ctx, key); len(values) > 0 {
		number, _ = strconv.ParseUint(values[0], 10, 64) // A malformed value counts as none.
	}
	return number
}
