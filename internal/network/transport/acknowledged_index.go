package transport

import "context"

const acknowledgedIndexKey = "fedstore-acknowledged-index"

// WithAcknowledgedIndex returns a context whose gRPC calls declare the index of the caller's last write in the
// access group, unless that is 0.
func WithAcknowledgedIndex(ctx context.Context, index uint64) context.Context {
	return appendNumberHeader(ctx, acknowledgedIndexKey, index)
}

// GetAcknowledgedIndex returns the index that the caller of a gRPC handler declared, or 0.
func GetAcknowledgedIndex(ctx context.Context) uint64 {
	return getNumberHeader(ctx, acknowledgedIndexKey)
}
