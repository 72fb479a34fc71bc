package console

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

const (
	refreshSeconds = 5
	// The least scales of the charts: 10 Mbit/s in bytes per second, and 1 MiB.
	minTrafficScale = 10e6 / 8
	minRepairScale  = 1 << 20
)

type sitesView struct {
	Sites   []siteRow
	UpCount int
	// Operations is nil for a researcher.
	Operations *operationsView
}

type siteRow struct {
	Name, State, Regions string
	PledgedBytes         uint64
	// Maintenance describes the booked or current window, if any.
	Maintenance string

	// The rest is for administrators.
	Storage                   *pb.SiteStatus
	Role, Lag, Sent, Received string
	Traffic                   chart
}

type operationsView struct {
	// Status is nil if no core answered.
	Status                     *pb.FederationStatus
	Margins                    []marginRow
	Repair, Traffic            chart
	RepairSummary, RepairScale string
	TrafficScale               string
	ChartSeconds               int
}

type marginRow struct {
	Label, Class string
	Count        uint64
}

func (c *Console) showSites(response http.ResponseWriter, request *http.Request, viewer *web.Client) error {
	var view sitesView
	for _, site := range viewer.Profile.Trust.GetDirectory().GetSites() {
		row := siteRow{Name: site.Name, State: membership.FormatState(site.State), Regions: strings.Join(site.Regions, ", "), PledgedBytes: site.PledgeBytes}
		if end := time.Unix(0, site.AwayEndNs); end.After(time.Now()) {
			row.Maintenance = formatTime(time.Unix(0, site.AwayStartNs)) + " to " + formatTime(end)
		}
		if site.State == pb.SiteState_SITE_STATE_UP {
			view.UpCount++
		}
		view.Sites = append(view.Sites, row)
	}
	slices.SortFunc(view.Sites, func(a, b siteRow) int { return strings.Compare(a.Name, b.Name) })
	subject := viewer.Profile.Principal
	if subject.Role == principal.RoleAdmin {
		if samples := c.history.getSamples(request.Context(), subject); len(samples) > 0 {
			view.Operations = newOperationsView(samples)
			addSiteDetails(view.Sites, samples)
		}
	}
	c.renderPage(response, http.StatusOK, "sites", page{Title: "Sites", Viewer: subject, RefreshSeconds: refreshSeconds, Content: view})
	return nil
}

func newOperationsView(samples []sample) *operationsView {
	status := samples[len(samples)-1].status
	view := &operationsView{Status: status, RepairSummary: describeRepair(status.GetRepair()), ChartSeconds: int(getChartDuration(samples).Seconds())}
	var byMargin [3]uint64
	copy(byMargin[:], status.GetStripes().GetByMargin())
	view.Margins = []marginRow{
		{"Survive two more site losses", "good", byMargin[2]}, {"Survive one more", "warning", byMargin[1]},
		{"Survive no more", "bad", byMargin[0]}, {"Unreadable now", "bad", status.GetStripes().GetUnreadable()},
	}
	view.Repair = newChart(samples, minRepairScale, func(current sample) []float64 {
		if current.status == nil {
			return nil
		}
		return []float64{float64(current.status.GetRepair().GetRemainingBytes())}
	})
	view.Traffic = newChart(samples, minTrafficScale, func(current sample) []float64 {
		rates := make([]float64, 2)
		for _, site := range current.sites {
			rates[0], rates[1] = rates[0]+site.sentRate, rates[1]+site.receivedRate
		}
		return rates
	})
	view.RepairScale, view.TrafficScale = humanize.IBytes(uint64(view.Repair.Maximum)), formatMegabits(view.Traffic.Maximum)+" Mbit/s"
	return view
}

func describeRepair(repair *pb.RepairStatus) string {
	remaining := humanize.IBytes(repair.GetRemainingBytes())
	switch {
	case repair.GetRemainingBytes() == 0:
		return "Nothing to repair; " + humanize.IBytes(repair.GetRepairedBytes()) + " repaired so far"
	case repair.GetBytesPerSecond() > 0:
		end := time.Unix(time.Now().Unix()+int64(repair.RemainingBytes/repair.BytesPerSecond), 0)
		return fmt.Sprintf("%s left at %s/s, until about %s", remaining, humanize.IBytes(repair.BytesPerSecond), formatTime(end))
	default:
		return fmt.Sprintf("%s left; groups in progress: %d", remaining, repair.PendingGroupCount)
	}
}

// addSiteDetails plots all sites on one scale.
func addSiteDetails(rows []siteRow, samples []sample) {
	latest, scale := samples[len(samples)-1], minTrafficScale
	for _, current := range samples {
		for _, site := range current.sites {
			scale = max(scale, site.sentRate, site.receivedRate)
		}
	}
	for i := range rows {
		row := &rows[i]
		for _, storage := range latest.status.GetSites() {
			if storage.Name == row.Name {
				row.Storage = storage
			}
		}
		if slices.Contains(latest.status.GetVoters(), row.Name) {
			row.Role = "voter"
		} else if latest.status != nil && row.Storage.GetState() != pb.SiteState_SITE_STATE_LOST {
			row.Role = "learner"
		}
		site, hasAnswered := latest.sites[row.Name]
		if hasAnswered {
			row.Sent, row.Received = formatMegabits(site.sentRate), formatMegabits(site.receivedRate)
		}
		row.Lag = describeLag(site)
		row.Traffic = newChart(samples, scale, func(current sample) []float64 {
			return []float64{current.sites[row.Name].sentRate, current.sites[row.Name].receivedRate}
		})
	}
}

func describeLag(site siteSample) string {
	switch {
	case !site.hasCore:
		return "no answer"
	case site.staleness > 24*time.Hour:
		return "catching up"
	default:
		return fmt.Sprintf("%.1f s", site.staleness.Seconds())
	}
}

func formatMegabits(bytesPerSecond float64) string { return fmt.Sprintf("%.1f", bytesPerSecond*8/1e6) }
