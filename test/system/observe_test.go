package system

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// The kinds of the facts that the federation reports, with their name and path.
const (
	kindVersion     = "version"     // the active federation version
	kindSite        = "site"        // SITE: its state
	kindPledge      = "pledge"      // SITE: bytes
	kindScrubRate   = "scrub-rate"  // SITE: bytes per second, unless it is the default
	kindDisabled    = "disabled"    // USER
	kindRevoked     = "revoked"     // USER: the credentials of the profile are revoked
	kindOwner       = "owner"       // COLLECTION or PROJECT: a user
	kindUnpublished = "unpublished" // COLLECTION
	kindSnapshot    = "snapshot"    // COLLECTION, ID: it is not pruned
	kindFrozen      = "frozen"      // PROJECT
	kindGrant       = "grant"       // PROJECT, COLLECTION or GROUP, and a user or group: the role
	kindTag         = "tag"         // PROJECT, TAG
	kindItem        = "item"        // PROJECT or PROJECT@TAG, COLLECTION/PATH: the content, unless it is withdrawn
)

const exitUsage, exitDenied, exitUnavailable = 2, 3, 4

func newFact(kind, name string) fact           { return fact{kind: kind, name: name} }
func newPathFact(kind, name, path string) fact { return fact{kind: kind, name: name, path: path} }

type listedEntry struct {
	Path, Type, Hash, Region, State                    string
	Durable, Withdrawn, Archived, Unstable, Unverified bool
	DeleteAfter                                        string `json:"delete_after"`
	RetainUntil                                        string `json:"retain_until"`
}

// hasKeptCopy reports whether the entry has a copy that is neither lost nor released.
func (e listedEntry) hasKeptCopy() bool {
	return e.Durable || e.Unverified || e.Unstable && e.DeleteAfter == ""
}

type federationStatus struct {
	Current           bool
	Voters            []string
	KeyHolders        []string `json:"key_holders"`
	WriteRefusal      string   `json:"durable_write_refusal"`
	FederationVersion int      `json:"federation_version"`
	Mismatches        []any
	Restore           *struct {
		ID             json.RawMessage
		PreservedCount int `json:"preserved_count"`
	}
	Stripes  struct{ Degraded, Unreadable, Unconfirmed int }
	Warnings []struct{ Kind, Node, Message string }
	Sites    []struct {
		Name, State  string
		PledgedBytes uint64      `json:"pledged_bytes"`
		ScrubRate    json.Number `json:"scrub_bytes_per_second"`
	}
}

func formatFlag(isTrue bool) string {
	if isTrue {
		return isSet
	}
	return ""
}

func (w *world) getStatus() federationStatus {
	return queryLines[federationStatus](w, w.GetAdminProfile("site01"), "status")[0]
}

// waitUntilHealthy waits until every site that is not lost is up and every stripe is whole.
func (w *world) waitUntilHealthy() {
	w.waitUntil(func() error {
		var status federationStatus
		if err := w.RunJSON(w.t.Context(), w.GetAdminProfile("site01"), &status, "status"); err != nil {
			return err
		}
		for _, site := range status.Sites {
			switch site.State {
			case "unreachable":
				return fmt.Errorf("%s is unreachable", site.Name)
			case "away":
				status.Stripes.Degraded, status.Stripes.Unconfirmed = 0, 0 // Its groups count as unavailable.
			}
		}
		if w.mayHaveLostStripes {
			status.Stripes.Unreadable = 0
		}
		if stripes := status.Stripes; !status.Current || status.WriteRefusal != "" || stripes.Degraded+stripes.Unreadable+stripes.Unconfirmed > 0 {
			return fmt.Errorf("the federation is not healthy: %+v", status)
		}
		return nil
	})
}

func (w *world) startObservation() observation {
	w.copies, w.completeSnapshots, w.indexes, w.hasWithdrawals = map[fileVersion]listedEntry{}, map[fact]bool{}, map[string]tree{}, map[string]bool{}
	return observation{state{}, map[fact]bool{}}
}

// observeState reads the facts with the commands of administrators and owners. It omits the names of an owner who is refused.
func (w *world) observeState() observation {
	observed := w.startObservation()
	status := w.getStatus()
	w.requireThat(len(status.Mismatches) == 0, "replicas have diverged: %v", status.Mismatches)
	observed.addValue(newFact(kindVersion, ""), fmt.Sprint(status.FederationVersion))
	for _, site := range status.Sites {
		// The voters may report a silence after its end.
		observed.addValue(newFact(kindSite, site.Name), strings.Replace(site.State, "unreachable", "up", 1))
		observed.addValue(newFact(kindPledge, site.Name), fmt.Sprint(site.PledgedBytes))
		observed.addValue(newFact(kindScrubRate, site.Name), string(site.ScrubRate))
	}
	w.observeQuotas(observed)
	var activeOwnerCount int
	for _, user := range users {
		if w.observeUser(observed, user) && slices.Contains(owners, user) {
			activeOwnerCount++
		}
	}
	for _, name := range slices.Concat(collections, projects, groups) {
		if activeOwnerCount < len(owners) {
			break
		}
		// A deleted name has none of these facts.
		for _, kind := range []string{kindOwner, kindGrant, kindTag, kindFrozen, kindListed, kindGuest} {
			observed.addScope(kind, name)
		}
		for _, tag := range append([]string{""}, tags...) {
			observed.addScope(kindItem, strings.TrimSuffix(name+"@"+tag, "@"))
		}
	}
	return observed
}

func (w *world) isUserDisabled(user string) bool {
	type listedUser struct {
		User     string
		Disabled bool
	}
	return slices.Contains(queryLines[listedUser](w, w.GetAdminProfile(getSite(user)), "user", "list"), listedUser{user, true})
}

func (w *world) observeUser(observed observation, user string) (isActive bool) {
	if w.state[newFact(kindExpelled, getSite(user))] != "" {
		return false
	}
	isDisabled := w.isUserDisabled(user)
	if observed.addValue(newFact(kindDisabled, user), formatFlag(isDisabled)); isDisabled {
		return false
	}
	result, err := w.runQuery(w.getProfile(user), "ls")
	w.requireThat(err == nil || result.ExitCode == exitDenied, "%s: %v", user, err)
	if observed.addValue(newFact(kindRevoked, user), formatFlag(err != nil)); err != nil {
		return false
	}
	if slices.Contains(owners, user) {
		w.observeGroups(observed, user)
	}
	type listedName struct {
		Name, Type, Owner   string
		Unpublished, Frozen bool
	}
	for _, listed := range simtest.DecodeLines[listedName](w.t, result) {
		if listed.Owner != user || !slices.Contains(slices.Concat(collections, projects), listed.Name) {
			continue
		}
		observed.addValue(newFact(kindOwner, listed.Name), user)
		if listed.Type == "project" {
			observed.addValue(newFact(kindFrozen, listed.Name), formatFlag(listed.Frozen))
			w.observeProject(observed, w.getProfile(user), listed.Name)
		} else {
			observed.addValue(newFact(kindUnpublished, listed.Name), formatFlag(listed.Unpublished))
			w.observeGrants(observed, w.getProfile(user), listed.Name)
			w.observeCopies(observed, w.getProfile(user), listed.Name)
		}
	}
	return true
}

// listEntries returns no entry for a name that is empty.
func (w *world) listEntries(profile string, arguments ...string) []listedEntry {
	result, err := w.runQuery(profile, append([]string{"ls", "-r"}, arguments...)...)
	w.requireThat(err == nil || result.ExitCode == exitDenied, "%v", err)
	return slices.DeleteFunc(simtest.DecodeLines[listedEntry](w.t, result), func(entry listedEntry) bool { return entry.Type == "directory" })
}

// formatTarget returns the arguments that select a path of PROJECT or PROJECT@TAG.
func formatTarget(version, path string) []string {
	if project, tag, isTag := strings.Cut(version, "@"); isTag {
		return []string{project + ":" + path, "--tag", tag}
	}
	return []string{version + ":" + path}
}

func (w *world) observeProject(observed observation, profile, project string) {
	type shownProject struct{ Grants []struct{ User, Role string } }
	observed.addScope(kindGrant, project)
	for _, grant := range queryLines[shownProject](w, profile, "project", "show", project)[0].Grants {
		if !strings.HasPrefix(grant.User, "guest:") {
			observed.addValue(newPathFact(kindGrant, project, grant.User), grant.Role)
		}
	}
	w.observeGuests(observed, profile, project)
	observed.addValue(newFact(kindListed, project), formatFlag(queryLines[struct{ Listed bool }](w, profile, "project", "describe", project)[0].Listed))
	w.observeItems(observed, profile, project)
}

func (w *world) observeItems(observed observation, profile, project string) {
	observed.addScope(kindTag, project)
	for _, listed := range queryLines[struct{ Tag string }](w, profile, "project", "tag", project) {
		observed.addValue(newPathFact(kindTag, project, listed.Tag), isSet)
	}
	observed.addScope(kindItem, project)
	for _, tag := range tags {
		observed.addScope(kindItem, project+"@"+tag)
	}
	for _, version := range observed.values.listVersions(project) {
		for _, entry := range w.listEntries(profile, formatTarget(version, "")...) {
			if entry.Withdrawn {
				w.hasWithdrawals[version] = true
			} else {
				observed.addValue(newPathFact(kindItem, version, entry.Path), findContent(entry.Hash))
			}
		}
	}
}

func (w *world) observeCopies(observed observation, profile, collection string) {
	observed.addScope(kindSnapshot, collection)
	type listedSnapshot struct {
		ID       uint64
		Time     string
		Complete bool
	}
	for _, listed := range queryLines[listedSnapshot](w, profile, "snapshot", "list", collection) {
		snapshot := newPathFact(kindSnapshot, collection, fmt.Sprint(listed.ID))
		observed.addValue(snapshot, isSet)
		w.completeSnapshots[snapshot] = listed.Complete
		w.observeSnapshot(profile, snapshot, listed.Time)
	}
	w.indexes[collection] = tree{}
	observed.addScope(kindArchived, collection)
	for _, entry := range w.listEntries(profile, "--versions", collection+":") {
		version := fileVersion{collection, entry.Path, findContent(entry.Hash)}
		if entry.State == "current" {
			w.indexes[collection][entry.Path] = version.content
		}
		if entry.hasKeptCopy() || entry.DeleteAfter != "" {
			w.copies[version] = entry
			observed.addValue(version.getFact(kindArchived), formatFlag(entry.Archived))
		}
	}
}
