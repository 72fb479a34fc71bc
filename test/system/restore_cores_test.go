package system

import (
	"fmt"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// majorityLossDelay, with the second that cores get to start, lets a survivor notice that it has no majority.
const majorityLossDelay = 5 * time.Second

// spareSites have no user and give no approval.
var spareSites = []string{"site04", "site05", "site06"}

// restoration is one run of the runbook's steps 1 to 3.
type restoration struct {
	backup savedBackup
	// isReverting means that the later metadata is ignored or, with destroysReplicas, that it no longer exists.
	isReverting, destroysReplicas bool
	// site runs the restore, and absentSite, unless empty, is down meanwhile.
	site, absentSite string
	// survivorCount is the number of other cores that keep their metadata until the restore has ended.
	survivorCount int
}

// resetCore returns the directories to which the metadata was moved. destroysReplica deletes them, with those of
// earlier resets and with the core's backups.
func (w *world) resetCore(site string, destroysReplica bool) []string {
	w.killTarget(site + "-core")
	result := w.repeatUntilSuccess(w.GetAdminProfile(site), "core", "reset", "--config", w.getConfigPath(site, "core"))
	if destroysReplica {
		w.deleteStateFiles(site, "core", "raft.reset-*")
		w.deleteStateFiles(site, "core", "backups/*")
	}
	return simtest.DecodeLines[struct {
		MovedTo []string `json:"moved_to"`
	}](w.t, result)[0].MovedTo
}

// restoreCores erases the metadata of a majority, runs the restore, and resets the other cores. It passes an
// option that overrides a refusal only after that refusal.
func (w *world) restoreCores(r restoration) {
	others := slices.DeleteFunc(w.listSites(), func(site string) bool { return site == r.site || site == r.absentSite })
	w.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	mayBeRefused := r.isReverting || w.hasLostStripes()
	mustBeRefused := r.isReverting && slices.ContainsFunc([]string{kindGrant, kindItem, kindSnapshot, kindOwner}, func(kind string) bool {
		return !slices.Equal(w.state.listFacts(kind), r.backup.state.listFacts(kind))
	})
	if r.absentSite != "" {
		w.recordEvent("  %s stops", r.absentSite)
		w.killTarget(r.absentSite)
	}
	source := r.backup.path
	if replicas := w.resetCore(r.site, r.destroysReplicas); !r.isReverting && w.drawChance(30) {
		source = chooseOne(w, replicas...)
	}
	for _, site := range others[r.survivorCount:] {
		w.resetCore(site, r.destroysReplicas)
	}
	if role := chooseOne(w, "", "", "gateway", "store"); role != "" {
		w.recordEvent("  each %s restarts", role)
		for _, site := range others {
			w.killTarget(site + "-" + role)
			w.startTarget(site + "-" + role)
		}
	}
	if r.survivorCount > 0 {
		time.Sleep(majorityLossDelay)
	}
	for _, site := range others {
		w.startTarget(site + "-core")
	}
	time.Sleep(time.Second)

	arguments := []string{"core", "restore", source, "--config", w.getConfigPath(r.site, "core")}
	if r.isReverting && !r.destroysReplicas {
		arguments = append(arguments, "--source-only")
	}
	runRestore := func() sim.CommandResult { return w.runRecorded(w.t.Context(), w.GetAdminProfile(r.site), arguments...) }
	if r.absentSite != "" {
		w.requireThat(runRestore().ExitCode != 0, "the restore has not waited for %s", r.absentSite)
		arguments = append(arguments, "--without-site", r.absentSite)
	}
	if runRestore().ExitCode == 0 {
		w.requireThat(!mustBeRefused, "the restore has discarded later metadata without --allow-data-loss")
	} else {
		w.requireThat(mayBeRefused, "the restore was refused, although it loses nothing")
		w.repeatUntilSuccess(w.GetAdminProfile(r.site), append(arguments, "--allow-data-loss")...)
	}
	w.startTarget(r.site + "-core")
	for _, site := range others[:r.survivorCount] {
		w.resetCore(site, false)
		w.startTarget(site + "-core")
	}
	if r.absentSite != "" {
		w.resetCore(r.absentSite, false)
		w.startSite(r.absentSite)
	}
	w.waitForVoters()
}

// waitForVoters waits until the restored history has all its voters.
func (w *world) waitForVoters() {
	w.waitUntil(func() error {
		var status federationStatus
		err := w.RunJSON(w.t.Context(), w.GetAdminProfile(approvingSites[0]), &status, "status")
		if err == nil && (!status.Current || len(status.Voters) < siteCount) {
			return fmt.Errorf("the voters are %v", status.Voters)
		}
		return err
	})
	time.Sleep(time.Second) // The gateways and stores connect.
}

func (w *world) listStripeIDs() (ids []uint64) {
	for _, stripe := range queryLines[struct{ ID uint64 }](w, w.GetAdminProfile("site01"), "stripe", "list") {
		ids = append(ids, stripe.ID)
	}
	return ids
}

func (w *world) hasStripes(ids []uint64) bool {
	listed := w.listStripeIDs()
	return !slices.ContainsFunc(ids, func(id uint64) bool { return !slices.Contains(listed, id) })
}
