package system

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// kindFormer has, for a name and kindDisabled or kindUnpublished as the path, whether that fact was ever set.
const kindFormer = "former"

// savedBackup is a backup file with the model of its time.
type savedBackup struct {
	path         string
	state        state
	creationTime time.Time
	// These have the values of the world's fields at that time.
	lastMoveIDs, renewalIDs          map[string]int
	lastPublications                 map[string]*operation
	procedureID, revokedProfileCount int
	mayHaveLostStripes               bool
	stripeIDs                        []uint64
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
	registerAction("repeat a narrowing", 1, buildRepeatedNarrowing)
	registerAction("erase a path", 0, func(w *world) *operation {
		collection := w.chooseCollection()
		w.runOperation(w.newUnprotect(w.getOwner(collection), collection, chooseOne(w, directories...)), "")
		actions["expire releases"].build(w)
		return w.newCompaction(collection)
	})
	registerAction("share widely", 0, shareWidely)
	registerAction("protect everything", 0, func(w *world) *operation {
		collection := w.chooseCollection()
		w.editTree(collection)
		return w.newProtect(w.getOwner(collection), collection, "")
	})
	registerProcedure("core recover", buildRecovery, "core recover")
}

func (w *world) takeBackup(site string) {
	backup := savedBackup{path: w.allocatePath("backup"), state: maps.Clone(w.state), copies: w.copies, retained: w.state.listReferencedVersions()}
	backup.lastMoveIDs, backup.renewalIDs, backup.procedureID = maps.Clone(w.lastMoveIDs), maps.Clone(w.renewalIDs), w.lastProcedureID
	backup.creationTime, backup.mayHaveLostStripes, backup.stripeIDs = time.Now(), w.mayHaveLostStripes, w.listStripeIDs()
	backup.revokedProfileCount, backup.lastPublications = len(w.revokedProfiles), maps.Clone(w.lastPublications)
	w.repeatUntilSuccess(w.GetAdminProfile(site), "core", "backup", backup.path)
	w.backups = append(w.backups, backup)
}

// hasLostStripes reports stripes that were deleted after a restored backup. No drain can move their groups.
func (w *world) hasLostStripes() bool {
	return w.mayHaveLostStripes && w.getStatus().Stripes.Unreadable > 0
}

// mayBeLost reports whether the copy of version may be in a stripe that was deleted after a restored backup.
func (w *world) mayBeLost(version fileVersion) bool {
	return w.mayHaveLostStripes && (w.restoredContents[version.content] || version.content == unknown)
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
	if len(w.backups) == 0 {
		w.takeBackup(w.chooseSite())
	}
	if !w.state.hasVersion4() {
		w.activateVersion4() // The backup stays one of version 3.
	}
	if w.drawChance(30) {
		// A narrowing or a compaction replaces stripes that the backup names.
		collection := w.chooseCollection()
		w.releasePreservedFragments()
		w.runOperation(w.newProtect(w.getOwner(collection), collection, chooseOne(w, filePaths...), "--region", narrowRegion), "")
		w.runOperation(w.newCompaction(collection), "")
	}
	index := chooseOne(w, len(w.backups)-1, len(w.backups)-1, w.random.IntN(len(w.backups)))
	isReverting := w.backups[index].isOfAncestor || w.drawChance(70)
	if isReverting && w.drawChance(20) {
		return w.undoMistakenRestore(index)
	}
	backup := w.backups[index]
	if isReverting {
		w.backups = w.backups[:index+1]
	}
	return w.restoreBackup(backup, isReverting, w.hasStripes(backup.stripeIDs))
}

// undoMistakenRestore restores a backup, and after one command the state before that. The stores have preserved its stripes.
func (w *world) undoMistakenRestore(index int) *operation {
	w.takeBackup(w.chooseSite())
	mistaken, later := w.backups[index], w.backups[len(w.backups)-1]
	w.backups = w.backups[:index+1]
	w.runOperation(w.restoreBackup(mistaken, true, w.hasStripes(mistaken.stripeIDs)), "")
	// The profiles that only the mistaken restore has ended may work again.
	w.revokedProfiles = w.revokedProfiles[:later.revokedProfileCount]
	w.runOperation(actions[chooseOne(w, "protect everything", "protect everything", "user revoke-credentials")].build(w), "")
	return w.restoreBackup(later, true, true)
}

// restoreBackup returns the last confirmation. hasStripes means that the stores have every stripe of backup.
func (w *world) restoreBackup(backup savedBackup, isReverting, hasStripes bool) *operation {
	r := w.drawRestoration(backup, isReverting)
	credentials := w.predictCredentials(r)
	if w.restoreCores(r); isReverting {
		if hasStripes {
			backup.retained = backup.state.listReferencedVersions()
		}
		w.state, w.mayHaveLostStripes = w.revertState(backup), backup.mayHaveLostStripes || !hasStripes
		clear(w.earliestDeletions)
		for version := range w.pastVersions {
			w.restoredContents[version.content] = true
		}
	}
	for index := range w.backups {
		w.backups[index].isOfAncestor = true
	}
	w.lastRestoreID = fmt.Sprint("-", w.allocateID())
	// A restore cancels the pending releases and prunes.
	for _, collection := range collections {
		w.forgetReleases(w.state, collection, "")
		w.state[newFact(kindSnapshot, collection)] = unknown
	}
	maps.DeleteFunc(w.state, func(key fact, _ string) bool {
		return key.kind == kindRecorded && w.state[newPathFact(kindSnapshot, key.name, key.path)] != isSet
	})
	return w.confirmRestore(r.backup, credentials)
}

// drawRestoration may also leave the restoring core behind the others.
func (w *world) drawRestoration(backup savedBackup, isReverting bool) restoration {
	r := restoration{backup: backup, isReverting: isReverting, destroysReplicas: isReverting && w.drawChance(40)}
	if !r.destroysReplicas {
		r.survivorCount = chooseOne(w, 0, 1, 2, 2)
	}
	// A backup may lack a site that has joined, or have an earlier admission of it.
	r.site = chooseOne(w, slices.DeleteFunc(w.listSites(), func(site string) bool { return site == joiningSite })...)
	if site := chooseOne(w, spareSites...); site != r.site && w.drawChance(20) {
		r.absentSite = site
	} else if !r.isReverting && slices.Contains(spareSites, r.site) && r.survivorCount > 0 {
		w.recordEvent("  the core of %s stops", r.site)
		w.killTarget(r.site + "-core")
		if change := actions[chooseOne(w, "revoke", "project remove", "project add", "protect")].build(w); change != nil {
			w.runOperation(change, "")
		}
	}
	return r
}

// predictCredentials returns whether the profile of each user works after r. One that followed the restored state is refused.
func (w *world) predictCredentials(r restoration) map[string]verdict {
	credentials := map[string]verdict{}
	for _, user := range users {
		if credentials[user] = w.state.requireValue(newFact(kindRevoked, user), ""); r.isReverting && r.backup.renewalIDs[user] != w.renewalIDs[user] {
			credentials[user] = mustFail
		}
	}
	return credentials
}

// buildRepeatedNarrowing requires that an owner can complete a narrowing, as the runbook asks after a restore.
func buildRepeatedNarrowing(w *world) *operation {
	rule := chooseOne(w, slices.DeleteFunc(w.state.listFacts(kindRestricted), func(key fact) bool {
		return key.detail != "" || w.state[key] != isSet || !slices.Contains(filePaths, key.path) || w.trees[key.name][key.path] == "" || key.path == excludedPath
	})...)
	owner := w.getOwner(rule.name)
	if rule.name == "" || w.mayHaveLostStripes || !w.state.isScanned(rule.name) || w.state.requireOwner(owner, rule.name) != mustSucceed || w.mayHaveRegionConflict(rule.name) {
		return nil
	}
	o := w.newProtect(owner, rule.name, rule.path, "--region", narrowRegion)
	if restore := w.getStatus().Restore; restore != nil && restore.PreservedCount > 0 {
		early := w.newProtect(owner, rule.name, rule.path, "--region", narrowRegion, "--timeout", "3s")
		w.runOperation(early, "")
		w.requireThat(early.result.ExitCode != 0, "a narrowing has succeeded while the stores preserve fragments")
	}
	w.releasePreservedFragments()
	o.finish = func() {
		if o.result.ExitCode == exitUnavailable && !o.isFaulted {
			o.result = w.repeatUntilSuccess(o.profile, o.arguments...)
		}
	}
	return o
}

// shareWidely gives a restore one object of each kind: a group that manages a project, its member's guest, a collection's
// grant, an archive, and a project's copies.
func shareWidely(w *world) *operation {
	owner, member, group, collection, project := owners[1], owners[0], groups[0], collections[1], projects[1]
	for _, o := range []*operation{
		w.newGroupCreate(owner, group), w.newGroupAdd(owner, group, member), w.newGrant(owner, project, group, "manager"),
		w.newTagWithOption(owner, project, tags[0], true), w.newGuest(member, project, tags[0]), w.newSnapshotGrant(owner, collection, users[2], true),
	} {
		w.executeOperation(w.t.Context(), o, nil)
		w.requireThat(o.result.ExitCode == 0, "the command has failed without a fault")
		w.state = mergeStates(w.listCandidates(execution{orders: [][]*operation{{o}}}))
	}
	return w.newArchive(owner, collection, chooseOne(w, archivedPaths...))
}

// mayHaveRegisteredSince reports whether the options of collection may have changed after backup. An agent also registers
// them without a command, after a restore or an interrupted `publish`.
func (w *world) mayHaveRegisteredSince(backup savedBackup, collection string) bool {
	last := w.lastPublications[collection]
	return last != backup.lastPublications[collection] || w.lastRestoreID != "" || last != nil && (last.isFaulted || last.result.ExitCode != 0)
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
	// So does one that has lost a registration of a collection with exclusions before its transfer.
	for _, key := range current.listFacts(kindTransferred) {
		exclusion := newFact(kindExcluded, key.name)
		if (current[exclusion] != "" || backup.state[exclusion] != "") && w.mayHaveRegisteredSince(backup, key.name) {
			current[newPathFact(kindFormer, key.name, kindUnpublished)] = isSet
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
		if original := newFact(kindOriginalOwner, key.name); reverted[original] != current[original] {
			reverted[original] = unknown // A survivor may know of the transfer.
		}
		reverted[key] = cmp.Or(current[key], reverted[key])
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
