package repair

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/internal/dev/bench/indexload"
	"github.com/fedstore/fedstore/internal/dev/sim/wan"
)

// peakWindow is the time over which the peak rate of a link is averaged.
const peakWindow = 5 * time.Second

// Result summarizes a Job. Traffic is all that crosses between sites, consensus included.
type Result struct {
	Loss        string `json:"loss"`
	Originals   string `json:"originals"`
	StripeCount int    `json:"stripe_count"`
	// LostBytes is the size of the lost fragments, with local parity.
	LostBytes uint64 `json:"lost_bytes"`
	// RequiredBytes is the least that must cross between sites.
	RequiredBytes    uint64  `json:"required_bytes"`
	CrossSiteBytes   uint64  `json:"cross_site_bytes"`
	BytesPerLostByte float64 `json:"bytes_per_lost_byte"`
	// IdleBytesPerSecond is the cross-site traffic just before the repair.
	IdleBytesPerSecond float64 `json:"idle_bytes_per_second"`
	Seconds            float64 `json:"seconds"`
	// BudgetSeconds is RequiredBytes over the sum of the budgets of the sites that can send them.
	BudgetSeconds float64 `json:"budget_seconds"`
	// BudgetUse is the rate of the busiest link in either direction, as a fraction of its budget,
	// over the whole repair; PeakBudgetUse is the same over the busiest 5 s.
	BudgetUse     float64           `json:"budget_use"`
	PeakBudgetUse float64           `json:"peak_budget_use"`
	PeakLink      string            `json:"peak_link"`
	LookupsBefore *indexload.Result `json:"lookups_before,omitempty"`
	LookupsDuring *indexload.Result `json:"lookups_during,omitempty"`
}

// measurement is the traffic and the load over one period.
type measurement struct {
	samples []trafficSample
	lookups *indexload.Result
}

type trafficSample struct {
	time   time.Time
	bySite map[string]wan.Traffic
}

// measureTraffic samples the traffic, and runs load if it is not nil, until isDone.
func (j *Job) measureTraffic(ctx context.Context, load *indexload.Load, isDone func(start time.Time) (bool, error)) (result measurement, err error) {
	if load != nil {
		stop, lookups := make(chan struct{}), make(chan indexload.Result)
		go func() { lookups <- load.Run(ctx, stop) }()
		defer func() {
			close(stop)
			result.lookups = new(<-lookups)
		}()
	}
	for start, done := time.Now(), false; ; {
		status, err := j.Federation.GetStatus()
		if err != nil {
			return result, err
		}
		sample := trafficSample{time: time.Now(), bySite: map[string]wan.Traffic{}}
		for _, site := range status.Sites {
			sample.bySite[site.Name] = site.Traffic
		}
		result.samples = append(result.samples, sample)
		if done {
			return result, nil
		}
		time.Sleep(pollInterval)
		if done, err = isDone(start); err != nil || ctx.Err() != nil {
			return result, cmp.Or(err, ctx.Err())
		}
	}
}

func (m measurement) getTotals() (crossSiteBytes uint64, seconds float64) {
	first, last := m.samples[0], m.samples[len(m.samples)-1]
	for site, traffic := range last.bySite {
		crossSiteBytes += traffic.SentBytes - first.bySite[site].SentBytes
	}
	return crossSiteBytes, last.time.Sub(first.time).Seconds()
}

// getPeak returns the highest rate of a link over window, and its name.
func (m measurement) getPeak(window time.Duration) (bytesPerSecond float64, link string) {
	for i, start := range m.samples {
		end := start
		for _, end = range m.samples[i:] {
			if end.time.Sub(start.time) >= window {
				break
			}
		}
		seconds := max(end.time.Sub(start.time), window).Seconds()
		for site, traffic := range end.bySite {
			before := start.bySite[site]
			for direction, byteCount := range map[string]uint64{"up": traffic.SentBytes - before.SentBytes, "down": traffic.ReceivedBytes - before.ReceivedBytes} {
				if rate := float64(byteCount) / seconds; rate > bytesPerSecond {
					bytesPerSecond, link = rate, site+" "+direction
				}
			}
		}
	}
	return bytesPerSecond, link
}

func (r *Result) computeTotals(options Options, budget float64, remainingSiteCount int, baseline, repair measurement) {
	senderCount := remainingSiteCount
	if options.Originals == "intact" {
		senderCount = options.OwnerCount
	}
	idleBytes, idleSeconds := baseline.getTotals()
	r.IdleBytesPerSecond = float64(idleBytes) / idleSeconds
	r.CrossSiteBytes, r.Seconds = repair.getTotals()
	r.BytesPerLostByte = float64(r.CrossSiteBytes) / float64(max(r.LostBytes, 1))
	r.BudgetSeconds = float64(r.RequiredBytes) / (budget * float64(senderCount))
	mean, _ := repair.getPeak(time.Duration(r.Seconds * float64(time.Second)))
	peak, link := repair.getPeak(peakWindow)
	r.BudgetUse, r.PeakBudgetUse, r.PeakLink = mean/budget, peak/budget, link
	r.LookupsBefore, r.LookupsDuring = baseline.lookups, repair.lookups
}

func (r Result) String() string {
	text := fmt.Sprintf("loss: %s; originals: %s; %d stripes lost %s\nrepaired in %.1f s", r.Loss, r.Originals, r.StripeCount, humanize.IBytes(r.LostBytes), r.Seconds)
	if r.BudgetSeconds > 0 {
		text += fmt.Sprintf(", %.2f times the %.1f s that the budgets allow", r.Seconds/r.BudgetSeconds, r.BudgetSeconds)
	}
	text += fmt.Sprintf("\ncross-site: %s, %.2f per lost byte (idle: %s/s)\nbusiest link: %.0f%% of its budget; over 5 s, %.0f%% (%s)",
		humanize.IBytes(r.CrossSiteBytes), r.BytesPerLostByte, humanize.IBytes(uint64(r.IdleBytesPerSecond)), 100*r.BudgetUse, 100*r.PeakBudgetUse, r.PeakLink)
	if r.LookupsBefore != nil {
		text += fmt.Sprintf("\nlookup p99: %.2f ms before, %.2f ms during; errors: %d", r.LookupsBefore.LookupP99MS, r.LookupsDuring.LookupP99MS,
			r.LookupsBefore.ErrorCount+r.LookupsDuring.ErrorCount)
	}
	return text
}
