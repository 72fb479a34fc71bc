package storeclient

import (
	"context"
	"io"
	"sync/atomic"
)

type repairTrafficKey struct{}

// WithRepairTraffic makes each ReadGroup count against the repair budget of its store's site, and add the
// bytes that it reads to receivedBytes.
func WithRepairTraffic(ctx context.Context, receivedBytes *atomic.Int64) context.Context {
	return context.WithValue(ctx, repairTrafficKey{}, receivedBytes)
}

type countedResponse struct {
	io.ReadCloser
	receivedBytes *atomic.Int64
}

func (r countedResponse) Read(buffer []byte) (int, error) {
	byteCount, err := r.ReadCloser.Read(buffer)
	r.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}
