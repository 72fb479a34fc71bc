package console

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statustext"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

const (
	refreshSeconds = 5
	// toleratedSiteCount is the number of sites without which every copy can still be read.
	toleratedSiteCount = 2
	// The least scales of the charts: 10 Mbit/s in bytes per second, and 1 MiB.
	minTrafficScale = 10e6 / 8
	minRepairScale  = 1 << 20
)

type sitesView struct {
	Sites   []siteRow
	UpCount int
	Notices []string
	// IsRefreshing is off by default, since a reload resets the keyboard focus.
	IsRefreshing bool
	// Operations is nil for a researcher.
	Operations *operationsView
}

type siteRow struct {
	Name, State, Regions string
	PledgedBytes         uint64
	// Maintenance describes the booked or current window, if any.
	Maintenance string
	isRetired   bool
	// HasStoreOutage is set if the site is up, but one of its stores is down.
	HasStoreOutage bool
	// IsGatewaySilent is set if the site is up, but the gateway that holds its key share does not answer.
	IsGatewaySilent bool

	// The rest is for administrators.
	Storage                   *pb.SiteStatus
	Role, Lag, Sent, Received string
	Traffic                   chart
}

type operationsView struct {
	Risk riskView
	// Status is nil if no core answered.
	Status *pb.FederationStatus
	// StatusTime precedes the read of Status. CountAge qualifies its counts of stripes.
	StatusTime, CountAge       string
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

func showSites(ctx context.Context, e *exchange) error {
	viewer, view := e.viewer, sitesView{IsRefreshing: e.request.URL.Query().Has("refresh")}
	for _, site := range viewer.Profile.Trust.GetRegistry().GetSites() {
		row := siteRow{Name: site.Name, State: membership.FormatState(site.State), Regions: strings.Join(site.Regions, ", "), PledgedBytes: site.PledgeBytes}
		row.isRetired = site.Retired
		if end := time.Unix(0, site.AwayEndNs); end.After(time.Now()) {
			row.Maintenance = formatTime(time.Unix(0, site.AwayStartNs)) + " to " + formatTime(end)
		}
		view.Sites = append(view.Sites, row)
	}
	slices.SortFunc(view.Sites, func(a, b siteRow) int { return strings.Compare(a.Name, b.Name) })
	subject := viewer.Profile.Principal
	if subject.Role == principal.RoleAdmin {
		if samples := e.console.history.getSamples(ctx, subject); len(samples) > 0 {
			statusTime := samples[len(samples)-1].refreshStatus(ctx, viewer)
			view.Operations = newOperationsView(samples)
			view.Operations.StatusTime = statusTime.UTC().Format(time.DateTime) + " UTC"
			view.Operations.Risk = assessRisk(view.Operations.Status, viewer.Profile.Trust.GetRegistry(), samples[len(samples)-1].storage)
			view.Notices = listNotices(view.Operations.Status)
			addSiteDetails(view.Sites, samples)
		}
	} else if user := e.console.options.FindUser(ctx, subject.Name); user == nil {
		view.Notices = []string{"This gateway cannot reach a majority of the cores; this is the last state that it knows."}
	} else if user.Disabled {
		return errcode.New(errcode.Denied, "user %s is disabled", subject.GetAddress())
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	// Without an answer, the page has a notice, or the core is of 6960906.
	outages, _ := pb.NewStorageMaintenanceClient(viewer.Profile.Core).ListStoreOutages(ctx, &pb.Empty{})
	view.addOutages(outages.GetSites(), listSilentGateways(ctx, viewer))
	data := e.newPage("Sites", view)
	if view.IsRefreshing {
		data.RefreshSeconds = refreshSeconds
	}
	e.console.renderPage(e.response, http.StatusOK, "sites", data)
	return nil
}

// addOutages takes the sites with a store that is down, and those whose first gateway does not answer.
func (v *sitesView) addOutages(storeSites, gatewaySites []string) {
	downCount := 0
	for i := range v.Sites {
		row := &v.Sites[i]
		isUp := row.State == membership.FormatState(pb.SiteState_SITE_STATE_UP)
		row.HasStoreOutage, row.IsGatewaySilent = isUp && slices.Contains(storeSites, row.Name), isUp && slices.Contains(gatewaySites, row.Name)
		if isUp && !row.HasStoreOutage && !row.IsGatewaySilent {
			v.UpCount++
		} else if !row.isRetired {
			downCount++
		}
	}
	if v.Operations == nil && downCount > toleratedSiteCount {
		v.Notices = append(v.Notices, fmt.Sprintf("%d sites are down or lost, so saved copies may be unreadable.", downCount))
	}
}

// listSilentGateways returns the sites that are up, but whose first gateway has not answered when ctx ends.
func listSilentGateways(ctx context.Context, viewer *web.Client) (sites []string) {
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, site := range viewer.Profile.Trust.GetRegistry().GetSites() {
		if site.State != pb.SiteState_SITE_STATE_UP || len(site.GatewayAddresses) == 0 {
			continue
		}
		probes.Go(func() {
			connection, err := viewer.Profile.Dialer.GetConnection(transport.GetGatewayTargets(site)[0], "")
			if err == nil {
				_, err = pb.NewNodeReporterClient(connection).GetNodeReport(ctx, &pb.Empty{})
			}
			if err != nil && !errcode.IsRefusal(errcode.FromRPC(err)) { // A user's answer is a refusal.
				mutex.Lock()
				defer mutex.Unlock()
				sites = append(sites, site.Name)
			}
		})
	}
	probes.Wait()
	return sites
}

func newOperationsView(samples []sample) *operationsView {
	status := samples[len(samples)-1].status
	view := &operationsView{Status: status, RepairSummary: describeRepair(status), ChartSeconds: int(getChartDuration(samples).Seconds())}
	view.CountAge = statustext.DescribeCountAge(status.GetStripes())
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

func describeRepair(status *pb.FederationStatus) string {
	return cmp.Or(statustext.DescribeRepair(status),
		"Nothing to repair; "+humanize.IBytes(status.GetRepair().GetRepairedBytes())+" repaired so far")
}

// listNotices returns the problems that `fedstore status` reports. status is nil if no core answered.
func listNotices(status *pb.FederationStatus) (notices []string) {
	if status == nil {
		return []string{"No core answers this gateway; this is the last state that it knows."}
	}
	if !status.Current {
		notices = append(notices, statustext.FormatStaleWarning(status))
	} else if status.DurableWriteRefusal != "" {
		notices = append(notices, "Durable writes are refused: "+status.DurableWriteRefusal)
	}
	if len(status.Mismatches) > 0 {
		notices = append(notices, "Replicas have diverged, so no fragment is deleted; run 'fedstore status'.")
	}
	if count := status.GetStripes().GetUnconfirmed(); count > 0 {
		notices = append(notices, "Unconfirmed stripes: "+statustext.DescribeUnconfirmed(count))
	}
	for _, site := range status.Sites {
		if settings := statustext.DescribeMaintenance(site.MaintenanceSettings, time.Now()); settings != "" {
			notices = append(notices, "At "+site.Name+", "+settings+".")
		}
	}
	for _, blocker := range status.UpgradeBlockers {
		notices = append(notices, "Upgrade pending: "+blocker)
	}
	return append(notices, statustext.ListWarnings(status.Warnings)...)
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
				row.Storage, row.State = storage, membership.FormatState(storage.State)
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
