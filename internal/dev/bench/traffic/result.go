package traffic

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Result summarizes a run. Rates count successful operations; a wrong answer is an error.
type Result struct {
	LookupsPerSecond float64 `json:"lookups_per_second"`
	ChangesPerSecond float64 `json:"changes_per_second"`
	LookupP50MS      float64 `json:"lookup_p50_ms"`
	LookupP99MS      float64 `json:"lookup_p99_ms"`
	LookupMaxMS      float64 `json:"lookup_max_ms"`
	ChangeP99MS      float64 `json:"change_p99_ms"`
	ChangeMaxMS      float64 `json:"change_max_ms"`
	ErrorCount       int     `json:"error_count"`
	FirstError       string  `json:"first_error,omitempty"`
	// Figures are the other measurements of a case. Their names end in their units.
	Figures map[string]float64 `json:"figures,omitempty"`
}

// NewResult combines the two kinds of operations.
func NewResult(lookups, changes Summary) Result {
	return Result{
		LookupsPerSecond: lookups.PerSecond, LookupP50MS: lookups.P50MS, LookupP99MS: lookups.P99MS, LookupMaxMS: lookups.MaxMS,
		ChangesPerSecond: changes.PerSecond, ChangeP99MS: changes.P99MS, ChangeMaxMS: changes.MaxMS,
		ErrorCount: lookups.ErrorCount + changes.ErrorCount, FirstError: cmp.Or(lookups.FirstError, changes.FirstError),
	}
}

// AddResult adds the errors and figures of other.
func (r *Result) AddResult(other Result) {
	r.ErrorCount, r.FirstError = r.ErrorCount+other.ErrorCount, cmp.Or(r.FirstError, other.FirstError)
	for name, value := range other.Figures {
		r.SetFigure(name, value)
	}
}

// AddError counts err unless it is nil.
func (r *Result) AddError(err error) {
	if err != nil {
		r.AddResult(Result{ErrorCount: 1, FirstError: err.Error()})
	}
}

// SetFigure sets one of r.Figures.
func (r *Result) SetFigure(name string, value float64) {
	if r.Figures == nil {
		r.Figures = map[string]float64{}
	}
	r.Figures[name] = value
}

func (r Result) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%.0f lookups/s (p50 %.2f ms, p99 %.2f ms), %.0f changes/s (p99 %.0f ms, maximum %.0f ms), %d errors",
		r.LookupsPerSecond, r.LookupP50MS, r.LookupP99MS, r.ChangesPerSecond, r.ChangeP99MS, r.ChangeMaxMS, r.ErrorCount)
	if r.FirstError != "" {
		fmt.Fprintf(&text, ", the first: %q", r.FirstError)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Figures)) {
		fmt.Fprintf(&text, "\n  %-36s %12.2f", name, r.Figures[name])
	}
	return text.String()
}

// AddLatency adds the errors, count and p99 of a further kind of operation.
func (r *Result) AddLatency(name string, summary Summary) {
	r.AddResult(Result{ErrorCount: summary.ErrorCount, FirstError: summary.FirstError})
	r.SetFigure(name+"_count", float64(summary.Count))
	r.SetFigure(name+"_p99_ms", summary.P99MS)
}
