package indexload

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// recorder accumulates the outcomes of one kind of operation. Failures count in the latency too.
type recorder struct {
	mutex                    sync.Mutex
	microseconds             *hdrhistogram.Histogram
	successCount, errorCount int
	firstError               string
}

func newRecorder() *recorder {
	return &recorder{microseconds: hdrhistogram.New(1, time.Hour.Microseconds(), 3)}
}

func (r *recorder) record(intended time.Time, count int, err error) {
	latency := min(time.Since(intended), time.Hour)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_ = r.microseconds.RecordValues(latency.Microseconds(), int64(count)) // latency is in range.
	if err == nil {
		r.successCount += count
		return
	}
	r.errorCount += count
	r.firstError = cmp.Or(r.firstError, err.Error())
}

// getMilliseconds requires r.mutex.
func (r *recorder) getMilliseconds(percentile float64) float64 {
	return float64(r.microseconds.ValueAtPercentile(percentile)) / 1000
}

// Result summarizes a run. Rates count successful operations; a wrong answer is an error.
type Result struct {
	LookupsPerSecond float64 `json:"lookups_per_second"`
	ChangesPerSecond float64 `json:"changes_per_second"`
	LookupP50MS      float64 `json:"lookup_p50_ms"`
	LookupP99MS      float64 `json:"lookup_p99_ms"`
	ChangeP99MS      float64 `json:"change_p99_ms"`
	ChangeMaxMS      float64 `json:"change_max_ms"`
	ErrorCount       int     `json:"error_count"`
	FirstError       string  `json:"first_error,omitempty"`
}

func newResult(lookups, changes *recorder, elapsed time.Duration) Result {
	lookups.mutex.Lock()
	defer lookups.mutex.Unlock()
	changes.mutex.Lock()
	defer changes.mutex.Unlock()
	return Result{
		LookupsPerSecond: float64(lookups.successCount) / elapsed.Seconds(),
		ChangesPerSecond: float64(changes.successCount) / elapsed.Seconds(),
		LookupP50MS:      lookups.getMilliseconds(50),
		LookupP99MS:      lookups.getMilliseconds(99),
		ChangeP99MS:      changes.getMilliseconds(99),
		ChangeMaxMS:      changes.getMilliseconds(100),
		ErrorCount:       lookups.errorCount + changes.errorCount,
		FirstError:       cmp.Or(lookups.firstError, changes.firstError),
	}
}

func (r Result) String() string {
	text := fmt.Sprintf("%.0f lookups/s (p50 %.2f ms, p99 %.2f ms), %.0f changes/s (p99 %.0f ms, maximum %.0f ms), %d errors",
		r.LookupsPerSecond, r.LookupP50MS, r.LookupP99MS, r.ChangesPerSecond, r.ChangeP99MS, r.ChangeMaxMS, r.ErrorCount)
	if r.FirstError != "" {
		text += fmt.Sprintf(", the first: %q", r.FirstError)
	}
	return text
}
