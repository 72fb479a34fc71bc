package system

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

// kindExpelled is set for a SITE whose certificates are all refused.
const kindExpelled = "expelled"

// joiningSite follows the siteCount initial sites.
const joiningSite = "site08"

func init() {
	registerAction("site set", 1, func(w *world) *operation { return w.newPledgeChange(w.chooseSite()) }, "site set")
	registerAction("site away", 1, buildAbsence, "site away", "site resume")
	registerProcedure("site declare-lost", buildSiteLoss, "site declare-lost")
	registerProcedure("site join", buildSiteJoin, "site invite", "site join", "site approve")
	registerProcedure("site leave", buildSiteLeave, "site leave")
	registerProcedure("site expel", buildExpulsion, "site expel")
}

// listSites returns the sites that are up.
func (w *world) listSites() (sites []string) {
	for _, key := range w.state.listFacts(kindSite) {
		if w.state[key] == "up" {
			sites = append(sites, key.name)
		}
	}
	return sites
}

func (w *world) chooseSite() string { return chooseOne(w, w.listSites()...) }

func (w *world) checkSiteState(site, expected string) error {
	for _, listed := range w.getStatus().Sites {
		if listed.Name == site && listed.State == expected {
			return nil
		}
	}
	return fmt.Errorf("%s is not %s", site, expected)
}

func (w *world) requireSiteState(site, expected string) {
	time.Sleep(replicationDelay)
	err := w.checkSiteState(site, expected)
	w.requireThat(err == nil, "%v", err)
}

// resumeSite returns when site is up.
func (w *world) resumeSite(site string) {
	w.repeatUntilSuccess(w.GetAdminProfile(site), "site", "resume", site)
	w.waitUntil(func() error { return w.checkSiteState(site, "up") })
}

func (w *world) newPledgeChange(site string) *operation {
	pledge := fmt.Sprint((100 + w.random.Int64N(20)) << 30)
	arguments := []string{"site", "set", site, "--pledge", pledge}
	setsMaintenance := w.state[newFact(kindVersion, "")] == fmt.Sprint(version.Supported)
	if setsMaintenance {
		arguments = append(arguments, "--scrub-rate", pledge, "--pause", "rebalancing", "--for", "1m")
	}
	o := w.newAdminOperation(site, arguments...)
	o.apply = func(s state) verdict {
		s[newFact(kindPledge, site)] = pledge
		if setsMaintenance {
			s[newFact(kindScrubRate, site)] = pledge
		}
		return mustSucceed
	}
	o.buildOpposite = func() *operation { return w.newPledgeChange(site) }
	return o
}

func buildAbsence(w *world) *operation {
	site := w.chooseSite()
	away, resume := w.newAdminOperation(site, "site", "away", site, "--for", "1h"), w.newAdminOperation(site, "site", "resume", site)
	away.apply = func(state) verdict { return mustSucceed }
	away.buildOpposite = func() *operation { return resume }
	away.finish = func() {
		if resume.startTime.IsZero() && away.result.ExitCode == 0 {
			w.requireSiteState(site, "away")
		} else if !resume.startTime.Before(away.endTime) && resume.result.ExitCode == 0 {
			w.waitUntil(func() error { return w.checkSiteState(site, "up") })
		}
		w.resumeSite(site)
	}
	return away
}

func buildSiteLoss(w *world) *operation {
	site := chooseOne(w, w.listSites()[len(approvingSites):]...)
	w.killTarget(site)
	w.waitUntil(func() error { return w.checkSiteState(site, "unreachable") })
	return w.newProcedure(approvingSites[0], []string{"site", "declare-lost", site}, func(sim.CommandResult) {
		w.requireSiteState(site, "lost")
		time.Sleep(lateEffectDelay) // Repair begins.
		w.startSite(site)
		w.resumeSite(site)
	})
}

func buildSiteJoin(w *world) *operation {
	if len(w.regions) > siteCount {
		return nil
	}
	site := sim.SiteTopology{Name: joiningSite, Regions: []string{wideRegion}, DiskCount: new(3)}
	require.NoError(w.t, w.AddSite(w.t.Context(), site))
	w.recordEvent("  %s has joined", site.Name)
	w.killTarget(site.Name + "-agent")
	w.regions[site.Name] = site.Regions
	w.state[newFact(kindSite, site.Name)], w.state[newFact(kindPledge, site.Name)] = "up", fmt.Sprint(100<<30)
	w.waitUntilHealthy()
	return w.newPledgeChange(site.Name)
}

// readmitSite repeats the `site join` of site, with the same disks and a new invitation.
func (w *world) readmitSite(site string) {
	var arguments []string
	for _, line := range virtual.ListSuccessfulCommands(w.Federation) {
		if _, flags, found := strings.Cut(line, "site join --token-file "); found && strings.Contains(line, w.GetAdminProfile(site)) {
			arguments = strings.Fields(flags)[1:]
		}
	}
	tokenPath := w.saveToken(w.repeatUntilSuccess(w.GetAdminProfile(approvingSites[0]), "site", "invite", site))
	require.NoError(w.t, os.RemoveAll(w.GetAdminProfile(site)))
	request := w.repeatUntilSuccess(w.GetAdminProfile(site), append([]string{"site", "join", "--token-file", tokenPath}, arguments...)...)
	for _, approver := range approvingSites[1:] {
		w.repeatUntilSuccess(w.GetAdminProfile(approver), "site", "approve", w.getRequestID(request))
	}
	w.killTarget(site)
	w.startSite(site)
	w.waitUntil(func() error { return w.checkSiteState(site, "up") })
}

func (w *world) getRequestID(result sim.CommandResult) string {
	return simtest.DecodeLines[struct {
		RequestID string `json:"request_id"`
	}](w.t, result)[0].RequestID
}

// approveRequest approves at a key threshold of sites.
func (w *world) approveRequest(requestID string) {
	for _, approver := range approvingSites {
		w.repeatUntilSuccess(w.GetAdminProfile(approver), "site", "approve", requestID)
	}
}

// unerasedDisksPattern finds the IDs of the replaced disks for whose erasure `site leave` waits.
var unerasedDisksPattern = regexp.MustCompile(`disks \[([0-9 ]+)\] have not confirmed the deletion`)

// attestErasedDisks follows the advice of result, if that is of such a `site leave`. It may name no disk that is still in use.
func (w *world) attestErasedDisks(profile string, result sim.CommandResult) {
	if match := unerasedDisksPattern.FindSubmatch(result.Stderr); match != nil {
		for diskID := range strings.FieldsSeq(string(match[1])) {
			w.requireThat(slices.Contains(w.erasedDiskIDs, diskID), "'site leave' names disk %s, expected one of the erased disks %v", diskID, w.erasedDiskIDs)
			w.runRecorded(w.t.Context(), profile, "disk", "remove", diskID, "--erased")
		}
	}
}

func buildSiteLeave(w *world) *operation {
	const site = "site06"
	if w.hasLostStripes() {
		return nil
	}
	w.releasePreservedFragments()
	return w.newProcedure(site, []string{"site", "leave", site}, func(sim.CommandResult) {
		w.requireSiteState(site, "lost")
		w.requireNoFragment("site", site)
		w.approveRequest(site + "-return")
		w.resumeSite(site)
	})
}

// requireNoFragment requires that no listed fragment has value in field.
func (w *world) requireNoFragment(field, value string) {
	for _, stripe := range queryLines[struct{ Fragments []map[string]any }](w, w.GetAdminProfile("site01"), "stripe", "list") {
		isListed := slices.ContainsFunc(stripe.Fragments, func(fragment map[string]any) bool { return fragment[field] == value })
		w.requireThat(!isListed, "%s %s still has a fragment of %v", field, value, stripe)
	}
}

// buildExpulsion first admits another site, so that seven remain.
func buildExpulsion(w *world) *operation {
	site := getSite(users[3])
	if w.state[newFact(kindExpelled, site)] != "" || w.hasLostStripes() {
		return nil
	}
	buildSiteJoin(w)
	for _, approver := range approvingSites[1:] {
		w.repeatUntilSuccess(w.GetAdminProfile(approver), "site", "expel", site)
	}
	w.state[newFact(kindExpelled, site)] = unknown
	return w.newProcedure(approvingSites[0], []string{"site", "expel", site}, func(sim.CommandResult) {
		w.waitUntil(func() error { return w.checkSiteState(site, "lost") })
		w.state[newFact(kindExpelled, site)], w.state[newFact(kindSite, site)] = isSet, "lost"
		w.killTarget(site)
	})
}
