package origin

import (
	"encoding/binary"
	"net/http"
	"time"

	"github.com/fedstore/fedstore/internal/base/timing"
)

// minStallTimeout bounds the polling that a request can cause.
const minStallTimeout = 100 * time.Millisecond

// watchForStall ends the response with a stall segment once a call of the source has taken timeout. The
// blocked worker remains until that call returns, so a recall from tape continues.
func (w *responseWriter) watchForStall(timeout time.Duration) (stop func()) {
	timeout = max(timeout, minStallTimeout)
	hasStalled := false
	return timing.RepeatInBackground(timeout/8, func() {
		description := w.calls.DescribeOverdueCall(timeout)
		if description == "" || hasStalled {
			return
		}
		hasStalled = true
		w.outputMutex.Lock()
		defer w.outputMutex.Unlock()
		w.cancel()
		segment := binary.LittleEndian.AppendUint32([]byte{encodingStall}, uint32(len(description)))
		_, _ = w.output.Write(append(segment, description...)) // The response is incomplete either way.
		if flusher, ok := w.output.(http.Flusher); ok {
			flusher.Flush()
		}
	})
}
