package store

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

type deadlineRecorder struct {
	http.ResponseWriter
	isCleared *atomic.Bool
}

func (r deadlineRecorder) SetReadDeadline(deadline time.Time) error {
	r.isCleared.Store(deadline.IsZero())
	return http.NewResponseController(r.ResponseWriter).SetReadDeadline(deadline)
}

func TestOnlyTheUploadOfACompactionHasNoStallTimeout(t *testing.T) {
	f := newFixture(t)
	var isCleared atomic.Bool
	// This pattern is more specific than the store's own.
	f.listener.HandleBulk("PUT /v1/groups/{stripe}/0/{generation}/{log_index}", func(writer http.ResponseWriter, request *http.Request) error {
		request.SetPathValue("group", "0")
		return f.server.groups.handleUpload(deadlineRecorder{writer, &isCleared}, request)
	})
	for _, isCompacted := range []bool{false, true} {
		stripe, stream := f.reserveStripe(5000)
		f.updateStripe(stripe.Id, func(_ *storetest.State, stripe *pb.Stripe) { stripe.IsCompacted = isCompacted })
		_, err := f.uploadGroup(stripe, 0, stream)
		require.NoError(t, err)
		require.Equal(t, isCompacted, isCleared.Load())
	}
}
