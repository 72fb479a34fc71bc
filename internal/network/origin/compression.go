package origin

import (
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/format/compression"
)

// matchBudget limits the search for matches to half of the cores. A token is a microsecond of
// wall time, so the search gets less when it has to wait for a core.
var matchBudget = rate.NewLimiter(rate.Limit(runtime.GOMAXPROCS(0))*1e6/2, runtime.GOMAXPROCS(0)*1e6/2)

// appendCompressed appends a zstd frame. It searches for matches while matchBudget lasts. Huffman
// coding alone is four times as fast, so a busy agent or a fast link does not wait for the search.
func appendCompressed(output, data []byte) []byte {
	if matchBudget.Tokens() <= 0 {
		return appendHuffmanFrame(output, data)
	}
	start := time.Now()
	defer func() {
		matchBudget.ReserveN(time.Now(), min(int(time.Since(start).Microseconds()), matchBudget.Burst()))
	}()
	return compression.AppendCompressed(output, data)
}
