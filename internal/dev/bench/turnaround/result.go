package turnaround

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/internal/dev/bench/indexload"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/packetnet"
)

// Phase is the cost of one timed step. CPU time covers the commands and all nodes, not the proxies.
type Phase struct {
	Name             string             `json:"name"`
	Seconds          float64            `json:"seconds"`
	CrossSiteBytes   uint64             `json:"cross_site_bytes"`
	CPUSeconds       float64            `json:"cpu_seconds"`
	CPUSecondsByRole map[string]float64 `json:"cpu_seconds_by_role"`
}

// Result is the outcome of a job whose bytes all matched.
type Result struct {
	FileCount      uint64  `json:"file_count"`
	TotalBytes     uint64  `json:"total_bytes"`
	StripeCount    uint64  `json:"stripe_count"`
	StoredBytes    uint64  `json:"stored_bytes"`
	Phases         []Phase `json:"phases"`
	Seconds        float64 `json:"seconds"`
	CrossSiteBytes uint64  `json:"cross_site_bytes"`
	CPUSeconds     float64 `json:"cpu_seconds"`
	// LinkLimitSeconds and TurnaroundRatio are 0 when either link is unshaped.
	LinkLimitSeconds float64      `json:"link_limit_seconds"`
	TurnaroundRatio  float64      `json:"turnaround_ratio"`
	SecondRound      *SecondRound `json:"second_round,omitempty"`
	// Load is set if background load ran; the phases then include its traffic and the cores' CPU time for it.
	Load *indexload.Result `json:"load,omitempty"`
	// Packets is set on packet-level links, and includes the set-up.
	Packets *packetnet.Counters `json:"packets,omitempty"`
}

func (p *Phase) addUsage(before, after sim.Status) {
	for siteIndex, site := range after.Sites {
		p.CrossSiteBytes += site.SentBytes - before.Sites[siteIndex].SentBytes
		for index, process := range site.Processes {
			p.CPUSecondsByRole[process.Role] += max(0, process.CPUSeconds-before.Sites[siteIndex].Processes[index].CPUSeconds)
		}
	}
	for _, seconds := range p.CPUSecondsByRole {
		p.CPUSeconds += seconds
	}
}

// computeTotals computes the totals from the origin's and the collaborator's link rates in bytes per second.
func (r *Result) computeTotals(uplinkRate, downlinkRate int64) {
	for _, phase := range r.Phases {
		r.Seconds += phase.Seconds
		r.CrossSiteBytes += phase.CrossSiteBytes
		r.CPUSeconds += phase.CPUSeconds
	}
	if slowerRate := min(uplinkRate, downlinkRate); slowerRate > 0 && r.TotalBytes > 0 {
		r.LinkLimitSeconds = float64(r.TotalBytes) * (1/float64(uplinkRate) + 1/float64(slowerRate) + 1/float64(downlinkRate))
		r.TurnaroundRatio = r.Seconds / r.LinkLimitSeconds
	}
}

func (p Phase) String() string {
	var roles []string
	for _, role := range []string{"client", "agent", "store", "core", "gateway"} {
		roles = append(roles, fmt.Sprintf("%s %.1f", role, p.CPUSecondsByRole[role]))
	}
	return fmt.Sprintf("%-8s %7.2f s  %8s across sites  %6.1f CPU-s (%s)",
		p.Name, p.Seconds, humanize.Bytes(p.CrossSiteBytes), p.CPUSeconds, strings.Join(roles, ", "))
}

func (r Result) String() string {
	text := fmt.Sprintf("%-8s %7.2f s  %8s across sites  %6.1f CPU-s\n%d files, %d bytes; %d bytes stored (%.3fx) in %d stripes",
		"total", r.Seconds, humanize.Bytes(r.CrossSiteBytes), r.CPUSeconds,
		r.FileCount, r.TotalBytes, r.StoredBytes, float64(r.StoredBytes)/float64(max(r.TotalBytes, 1)), r.StripeCount)
	if r.SecondRound != nil {
		text += "\n" + r.SecondRound.String()
	}
	if r.Load != nil {
		text += "\nbackground load: " + r.Load.String()
	}
	if r.Packets != nil {
		text += "\n" + r.Packets.String()
	}
	if r.TurnaroundRatio > 0 {
		text += fmt.Sprintf("\nturnaround ratio %.3f (link limit %.2f s)", r.TurnaroundRatio, r.LinkLimitSeconds)
	}
	return text
}
