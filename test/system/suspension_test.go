package system

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

// suspendedName is a line of an owner's `restore status`.
type suspendedName struct {
	Name, Type string
	Grants     []struct{ User, Role, Label string }
	Shares     []struct {
		Project, Tag string
		Files        []struct{ Path string }
	}
}

// confirmRestore requires that each read is refused until its site, collection and project are confirmed. It returns the
// last confirmation. credentials has, for each user, whether the profile must still work.
func (w *world) confirmRestore(backup savedBackup, credentials map[string]verdict) *operation {
	withoutAccess := w.state.removeGrants()
	maps.DeleteFunc(withoutAccess, func(key fact, _ string) bool { return key.kind == kindOwner })
	w.checkEndedAccess(withoutAccess, nil, false)
	w.confirmSites(backup)
	time.Sleep(agentStartDelay)
	w.checkEndedAccess(w.state.removeGrants(), nil, false)
	w.renewRestoredUsers(credentials)
	w.updateObligations()
	w.checkSuspendedNames()
	var listed []suspendedName
	for _, owner := range owners {
		listed = append(listed, queryLines[suspendedName](w, w.getProfile(owner), "restore", "status")...)
	}
	lastOwner := chooseOne(w, owners...)
	if w.drawChance(30) {
		w.runRecorded(w.t.Context(), w.getProfile(lastOwner), "restore", "confirm")
		w.checkEndedAccess(w.state.removeGrants(), nil, false)
	}
	w.repeatUntilSuccess(w.getProfile(getOtherOwner(lastOwner)), "restore", "confirm", "--keep-sharing")
	confirmation := w.newProcedure(getSite(lastOwner), []string{"restore", "confirm", "--keep-sharing"}, func(sim.CommandResult) {})
	confirmation.profile = w.getProfile(lastOwner)
	confirmation.checkResult = func() {
		w.checkRestoreStatus(listed)
		w.checkAuditSince(backup.creationTime)
	}
	return confirmation
}

func (s state) removeGrants() state {
	remaining := maps.Clone(s)
	maps.DeleteFunc(remaining, func(key fact, _ string) bool {
		return slices.Contains([]string{kindGrant, kindSnapshotGrant, kindListed, kindGuest}, key.kind)
	})
	return remaining
}

// confirmSites also repeats the admissions, and replaces the administrators' profiles, that the restore has lost.
func (w *world) confirmSites(backup savedBackup) {
	for _, site := range w.listSites() {
		admin, gatewayConfig := w.GetAdminProfile(site), w.getConfigPath(site, "gateway")
		if backup.state[newFact(kindSite, site)] == "" && w.checkSiteState(site, "up") != nil {
			w.readmitSite(site)
			w.lastProcedureID = w.allocateID()
		} else if site == joiningSite && backup.procedureID != w.lastProcedureID {
			// A core keeps the site ID of an admission that the restore has undone until it restarts.
			w.resetCore(site, false)
			w.startTarget(site + "-core")
		}
		if result, _ := w.runQuery(admin, "restore", "status"); result.ExitCode == exitDenied {
			w.requireThat(backup.procedureID != w.lastProcedureID, "the restore has revoked the administrator of %s: %s", site, result.Stderr)
			w.repeatUntilSuccess(admin, "site", "create-admin", "--config", gatewayConfig, "--revoke-others")
			w.lastProcedureID = w.allocateID()
		}
		w.repeatUntilSuccess(admin, "restore", "confirm", "--config", gatewayConfig)
	}
}

// renewRestoredUsers enables each user, and replaces the credentials that the restore has ended.
func (w *world) renewRestoredUsers(credentials map[string]verdict) {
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
		_, err := w.runQuery(w.getProfile(user), "ls")
		w.requireThat(credentials[user] == mayFail || (err != nil) == (credentials[user] == mustFail), "after the restore, the profile of %s gets %v", user, err)
		if err != nil {
			w.renewCredentials(user)
		}
		delete(w.state, disabled)
		delete(w.state, newFact(kindRevoked, user))
	}
	for _, profile := range w.revokedProfiles {
		_, err := w.runQuery(profile, "ls")
		w.requireThat(err != nil, "after the restore, the revoked profile %s works", profile)
	}
}

// checkSuspendedNames requires that no release is pending, that owners can change nothing, and that they can still revoke.
func (w *world) checkSuspendedNames() {
	for _, collection := range collections {
		profile := w.getProfile(w.getOwner(collection))
		for _, snapshot := range queryLines[listedEntry](w, profile, "snapshot", "list", collection, "--all") {
			w.requireThat(snapshot.DeleteAfter == "", "the restore has not cancelled a prune of %s", collection)
		}
		for _, entry := range w.listEntries(profile, "--versions", collection+":") {
			w.requireThat(entry.DeleteAfter == "", "the restore has not cancelled the release of %s:%s", collection, entry.Path)
		}
	}
	collection, project := w.chooseCollection(), chooseOne(w, projects[:2]...)
	changes := []*operation{
		w.newProtect(w.getOwner(collection), collection, ""), w.newUnprotect(w.getOwner(collection), collection, ""),
		w.newProjectAdd(w.getOwner(collection), project, collection, "b", "keep", ""), w.newProjectProtect(w.getOwner(project), project),
		w.newTagWithOption(w.getOwner(project), project, "suspended", true), w.newGrant(w.getOwner(project), project, sim.GetUser(spareSites[0]), "reader"),
	}
	for range 2 {
		change := chooseOne(w, changes...)
		isEmptyProtect := change.arguments[0] == "protect" && change.names[0] == project && len(w.state.listItemVersions(project)) == 0
		w.requireThat(w.runRecorded(w.t.Context(), change.profile, change.arguments...).ExitCode != 0 || isEmptyProtect, "a suspended name was changed")
	}
	revocation := actions[chooseOne(w, "revoke", "project remove")].build(w)
	if revocation == nil || w.state.requireOwner(revocation.user, revocation.names[0]) != mustSucceed {
		return
	}
	w.executeOperation(w.t.Context(), revocation, nil)
	w.requireThat(revocation.result.ExitCode == 0 || revocation.apply(maps.Clone(w.state)) != mustSucceed, "the suspension has refused a revocation")
	w.state = mergeStates(w.listCandidates(execution{orders: [][]*operation{{revocation}}}))
}

// checkRestoreStatus requires that listed has each grant, guest and item that the confirmations have revived.
func (w *world) checkRestoreStatus(listed []suspendedName) {
	shown := map[fact]bool{}
	for _, name := range listed {
		if name.Type == "group" {
			name.Name = "group:" + strings.TrimPrefix(name.Name, "group:")
		}
		for _, grant := range name.Grants {
			shown[newPathFact(kindGrant, name.Name, grant.User)], shown[newPathFact(kindGuest, name.Name, grant.Label)] = true, true
		}
		for _, share := range name.Shares {
			for _, file := range share.Files {
				shown[newPathFact(kindItem, strings.TrimSuffix(share.Project+"@"+share.Tag, "@"), name.Name+"/"+file.Path)] = true
			}
		}
	}
	for _, key := range slices.Concat(w.state.listFacts(kindGrant), w.state.listFacts(kindGuest), w.state.listFacts(kindItem)) {
		w.requireThat(shown[newPathFact(key.kind, key.name, key.path)], "'restore status' has omitted %v: %+v", key, listed)
	}
}

// checkAuditSince checks one read of each name that followed startTime.
func (w *world) checkAuditSince(startTime time.Time) {
	isChecked := map[string]bool{}
	for _, read := range w.reads {
		if read.startTime.After(startTime) && !isChecked[read.name] {
			isChecked[read.name] = true
			w.checkAudit(read)
		}
	}
}
