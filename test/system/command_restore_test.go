package system

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

// kindFormer has, for a name and kindDisabled or kindUnpublished as the path, whether that fact was ever set.
const kindFormer = "former"

// savedBackup is a backup file with the model of its time.
type savedBackup struct {
	path        string
	state       state
	lastMoveIDs map[string]int
	// copies has the listed copies, and retained those that were referenced at all times since.
	copies   map[fileVersion]listedEntry
	retained []fileVersion
	// isOfAncestor is set once another restore has followed the backup.
	isOfAncestor bool
}

func init() {
	registerAction("core backup", 2, func(w *world) *operation {
		w.takeBackup(w.chooseSite())
		return nil
	}, "core backup")
	registerAction("core restore", 3, buildRestore, "core reset", "core restore", "restore confirm")
	registerAction("stripe approve-release", 1, func(w *world) *operation {
		if w.getStatus().Restore == nil {
			return buildRestore(w)
		}
		w.releasePreservedFragments()
		return nil
	}, "stripe approve-release")
	registerProcedure("core recover", buildRecovery, "core recover")
}

func (w *world) takeBackup(site string) {
	backup := savedBackup{path: w.allocatePath("backup"), state: maps.Clone(w.state), copies: w.copies, retained: w.state.listReferencedVersions()}
	backup.lastMoveIDs = maps.Clone(w.lastMoveIDs)
	w.repeatUntilSuccess(w.GetAdminProfile(site), "core", "backup", backup.path)
	w.backups = append(w.backups, backup)
}

// hasLostStripes reports stripes that were deleted after a restored backup. No drain can move their groups.
func (w *world) hasLostStripes() bool {
	return w.mayHaveLostStripes && w.getStatus().Stripes.Unreadable > 0
}

func (w *world) releasePreservedFragments() {
	if restore := w.getStatus().Restore; restore != nil {
		for _, site := range approvingSites {
			w.repeatUntilSuccess(w.GetAdminProfile(site), "stripe", "approve-release", strings.Trim(string(restore.ID), `"`))
		}
	}
}

// buildRestore restores a backup at one site, with or without the later metadata. It returns the last confirmation.
func buildRestore(w *world) *operation {
	sites, restoringSite := w.listSites(), w.chooseSite()
	if len(w.backups) == 0 {
		w.takeBackup(w.chooseSite())
	}
	if !w.state.hasVersion4() {
		w.activateVersion4() // The backup stays one of version 3.
	}
	index := w.random.IntN(len(w.backups))
	if w.drawChance(40) {
		// A narrowing or a compaction replaces stripes that the backup names.
		collection := w.chooseCollection()
		w.runOperation(w.newProtect(w.getOwner(collection), collection, chooseOne(w, filePaths...), "--region", narrowRegion), "")
		w.runOperation(w.newCompaction(collection), "")
	}
	backup := w.backups[index]
	arguments := []string{"core", "restore", backup.path, "--config", w.getConfigPath(restoringSite, "core")}
	if backup.isOfAncestor || w.drawChance(60) {
		arguments = append(arguments, "--source-only", "--allow-data-loss")
		w.state, w.mayHaveLostStripes = w.revertState(backup), true
		w.backups = w.backups[:index+1]
	} else if w.hasLostStripes() {
		arguments = append(arguments, "--allow-data-loss")
	}
	for index := range w.backups {
		w.backups[index].isOfAncestor = true
	}
	w.restoreCores(restoringSite, arguments)
	// A restore cancels the pending releases and prunes.
	for _, collection := range collections {
		w.forgetReleases(w.state, collection, "")
		w.state[newFact(kindSnapshot, collection)] = unknown
	}
	maps.DeleteFunc(w.state, func(key fact, _ string) bool {
		return key.kind == kindRecorded && w.state[newPathFact(kindSnapshot, key.name, key.path)] != isSet
	})
	return w.confirmRestore(sites)
}

// restoreCores erases the metadata of a majority, runs the restore while the other cores survive, and resets those.
func (w *world) restoreCores(restoringSite string, arguments []string) {
	const survivorCount = 2
	others := slices.DeleteFunc(w.listSites(), func(site string) bool { return site == restoringSite })
	w.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	resetCores := func(sites ...string) {
		for _, site := range sites {
			w.killTarget(site + "-core")
			w.repeatUntilSuccess(w.GetAdminProfile(site), "core", "reset", "--config", w.getConfigPath(site, "core"))
		}
	}
	startCores := func(sites ...string) {
		for _, site := range sites {
			w.startTarget(site + "-core")
		}
	}
	resetCores(append([]string{restoringSite}, others[survivorCount:]...)...)
	time.Sleep(lateEffectDelay)
	startCores(others...)
	time.Sleep(time.Second)
	w.repeatUntilSuccess(w.GetAdminProfile(restoringSite), arguments...)
	startCores(restoringSite)
	resetCores(others[:survivorCount]...)
	startCores(others...)
}

// revertState returns the state of backup, with what decides who may confirm, and with the agents' records.
func (w *world) revertState(backup savedBackup) state {
	current, reverted := w.state, maps.Clone(backup.state)
	for key, merged := range mergeStates([]state{current, backup.state}) {
		switch key.kind {
		case kindVersion, kindExpelled, kindSite:
			reverted.setValue(key, current[key])
		case kindDisabled:
			reverted[key] = cmp.Or(current[key], merged)
		case kindRestricted, kindExcluded:
			if reverted.setValue(key, current[key]); current[newFact(kindTransferred, key.name)] != "" {
				reverted[key] = merged
			}
		case kindWasArchived:
			reverted[key] = isSet
		case kindPledge, kindScrubRate, kindPublisher, kindUnpublished, kindTransferred, kindManifest:
			reverted[key] = merged
		}
	}
	// A restore that has lost a move to another agent leaves the collection unpublished, as docs/operations/suspension.md says.
	for collection, moveID := range w.lastMoveIDs {
		if moveID != backup.lastMoveIDs[collection] {
			current[newPathFact(kindFormer, collection, kindUnpublished)] = isSet
		}
	}
	// A survivor may know of a restriction, and not of its end.
	for _, key := range current.listFacts(kindFormer) {
		restriction := newFact(key.path, key.name)
		if reverted[key] = isSet; reverted[restriction] == "" {
			reverted[restriction] = unknown
		}
	}
	for _, key := range reverted.listFacts(kindOwner) {
		// Each transfer since the backup may have ended the grant of its recipient.
		if grant := newPathFact(kindGrant, key.name, getOtherOwner(reverted[key])); reverted[grant] != "" && current[newFact(kindTransferred, key.name)] != "" {
			reverted[grant] = unknown
		}
		reverted[key] = current[key]
	}
	reverted.revertDeletions(current, backup.state)
	for _, guest := range reverted.listFacts(kindGuest) {
		if current[guest] != isSet {
			reverted[guest] = unknown // A survivor may know that its creator was revoked or has transferred the project.
		}
	}
	reverted.endGuests()
	for version := range w.pastVersions {
		reverted.allowRearchiving(version)
		if !slices.Contains(backup.retained, version) {
			reverted[version.getFact(kindReleased)] = unknown
		}
		if listed, found := backup.copies[version]; found && listed.Region != narrowRegion {
			reverted[version.getFact(kindRestricted)] = isExempt
		}
	}
	return reverted
}

// confirmRestore requires that each read is refused until its site, collection and project are confirmed.
func (w *world) confirmRestore(sites []string) *operation {
	withoutAccess := maps.Clone(w.state)
	maps.DeleteFunc(withoutAccess, func(key fact, _ string) bool {
		return slices.Contains([]string{kindGrant, kindSnapshotGrant, kindListed, kindGuest}, key.kind)
	})
	withoutGrants := maps.Clone(withoutAccess)
	maps.DeleteFunc(withoutAccess, func(key fact, _ string) bool { return key.kind == kindOwner })
	time.Sleep(lateEffectDelay)
	w.checkEndedAccess(withoutAccess, nil)
	for _, site := range sites {
		w.repeatUntilSuccess(w.GetAdminProfile(site), "restore", "confirm", "--config", w.getConfigPath(site, "gateway"))
	}
	time.Sleep(agentStartDelay)
	w.checkEndedAccess(withoutGrants, nil)
	for _, user := range users {
		if w.state[newFact(kindExpelled, getSite(user))] != "" {
			continue
		}
		disabled, isDisabled := newFact(kindDisabled, user), w.isUserDisabled(user)
		w.requireThat(w.state.allowsValue(disabled, formatFlag(isDisabled)), "after the restore, %s is disabled: %t", user, isDisabled)
		if enable := w.newUserChange(user, "enable", "--keep-credentials"); isDisabled {
			w.repeatUntilSuccess(enable.profile, enable.arguments...)
			time.Sleep(replicationDelay)
		}
		// Credentials that were authorized after the restored index are invalid.
		if result, _ := w.runQuery(w.getProfile(user), "ls"); result.ExitCode != 0 {
			w.renewCredentials(user)
		}
		delete(w.state, disabled)
		delete(w.state, newFact(kindRevoked, user))
	}
	w.updateObligations()
	lastOwner := chooseOne(w, owners...)
	w.repeatUntilSuccess(w.getProfile(getOtherOwner(lastOwner)), "restore", "confirm", "--keep-sharing")
	confirmation := w.newProcedure(getSite(lastOwner), []string{"restore", "confirm", "--keep-sharing"}, func(sim.CommandResult) {})
	confirmation.profile = w.getProfile(lastOwner)
	return confirmation
}

// buildRecovery restarts a bare majority of the cores, which then wait for the other voters.
func buildRecovery(w *world) *operation {
	voters := w.getStatus().Voters
	slices.Sort(voters)
	for _, site := range voters {
		w.killTarget(site + "-core")
	}
	majority := voters[:len(voters)/2+1]
	for _, site := range majority {
		w.startTarget(site + "-core")
	}
	time.Sleep(agentStartDelay)
	for _, site := range majority {
		w.repeatUntilSuccess(w.GetAdminProfile(site), "core", "recover")
	}
	change := w.newPledgeChange(majority[0])
	w.repeatUntilSuccess(change.profile, change.arguments...)
	change.apply(w.state)
	for _, site := range voters {
		w.startTarget(site + "-core")
	}
	time.Sleep(lateEffectDelay)
	w.waitUntilHealthy()
	return w.newPledgeChange(voters[len(voters)-1])
}
