package protectjob

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/agent/regions"
)

const (
	// largeUploadBytes is about the payload from which a stripe's groups use multipath sessions.
	largeUploadBytes = 2 << 20
	// preconnectTimeout ends the attempt to reach a silent store.
	preconnectTimeout = 5 * time.Second
)

// connectToStores begins to open the connections that uploads of transferSize bytes use, so that their handshakes overlap the
// opening of the stage or the reservation. Nobody waits for the first round trips of a detached job.
func (j *protectJob) connectToStores(ctx context.Context, policy *regions.Policy, transferSize uint64) {
	if j.attempt.JobID != 0 {
		return
	}
	go func() {
		for _, store := range policy.ListStores() {
			go func() {
				ctx, cancel := context.WithTimeout(transport.WithTransferSize(ctx, transferSize), preconnectTimeout)
				defer cancel()
				// No upload has stripe ID 0, and the upload itself reports a failure.
				_, _ = storeclient.GetUploadStatus(ctx, j.service.runtime.Dialer, &pb.Group{Site: store.Site, Store: store.Name, StoreAddress: store.Address}, 0)
			}()
		}
	}()
}
