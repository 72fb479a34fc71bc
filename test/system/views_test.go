package system

import (
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// auditedRead is a fetch that has returned the bytes of a file.
type auditedRead struct {
	user, name string
	version    fileVersion
	startTime  time.Time
}

// checkProjectView compares one read-only command with the items of project.
func (w *world) checkProjectView(project string) {
	version := chooseOne(w, w.state.listVersions(project)...)
	for _, collection := range collections {
		if w.state.requireOwner(w.getOwner(collection), collection) != mustSucceed {
			return
		}
	}
	chooseOne(w, w.checkMirror, w.checkMirror, w.checkServingProjects, w.checkVerification)(version)
}

func (s state) listItemVersions(version string) (versions []fileVersion) {
	for _, item := range s.listFacts(kindItem) {
		if item.name == version {
			versions = append(versions, s.getItemVersion(item))
		}
	}
	return versions
}

// checkMirror refreshes the project's only mirror, which thus sees each change of a path's type and each tag.
func (w *world) checkMirror(version string) {
	project, _, _ := strings.Cut(version, "@")
	target, profile := formatTarget(version, ""), w.getProfile(w.getOwner(project))
	directory := filepath.Join(w.Directory, "mirror-"+project+w.state[newFact(kindDeletion, project)]+w.lastRestoreID)
	items := w.state.listItemVersions(version)
	if len(items) == 0 || w.hasWithdrawals[version] || slices.ContainsFunc(items, w.mayBeLost) || slices.ContainsFunc(items, func(item fileVersion) bool {
		isCurrent := w.indexes[item.collection][item.path] == item.content && w.trees[item.collection][item.path] == item.content
		return !w.copies[item].hasKeptCopy() && (!isCurrent || !w.state.isScanned(item.collection)) || w.copies[item].Unstable
	}) {
		return
	}
	queryLines[any](w, profile, append([]string{"fetch", target[0], directory, "--mirror"}, target[1:]...)...)
	for _, collection := range collections {
		actual, expected := readTree(filepath.Join(directory, collection)), itemSet{w.state, version, collection}.getTree()
		for _, leaf := range leafPaths {
			w.requireThat(actual[leaf] == expected[leaf], "the mirror of %s has %q at %s/%s, expected %q", version, actual[leaf], collection, leaf, expected[leaf])
		}
	}
	queryLines[any](w, profile, append([]string{"project", "check", project, directory}, target[1:]...)...)
}

// checkServingProjects requires that `project list` names version for exactly the paths that it has.
func (w *world) checkServingProjects(version string) {
	project, tag, _ := strings.Cut(version, "@")
	collection := w.chooseCollection()
	leaf, isListed := w.chooseLinkOrTarget(collection), false
	if len(listLeaves(leaf)) > 1 {
		return // It may be an empty directory.
	}
	type servingProject struct {
		Name    string
		Current bool
		Tags    []string
	}
	result, _ := w.runQuery(w.getProfile(w.getOwner(collection)), "project", "list", collection+":"+leaf)
	for _, listed := range simtest.DecodeLines[servingProject](w.t, result) {
		isListed = isListed || listed.Name == project && (tag == "" && listed.Current || slices.Contains(listed.Tags, tag))
	}
	item := itemSet{w.state, version, collection}.getValue(kindItem, leaf)
	w.requireThat(isListed == (item != ""), "%s has %q at %s/%s, but 'project list' prints %s", version, item, collection, leaf, result.Stdout)
}

// checkVerification requires that `verify` succeeds exactly if each item has a durable copy.
func (w *world) checkVerification(version string) {
	items := w.state.listItemVersions(version)
	if len(items) == 0 || w.hasWithdrawals[version] || slices.ContainsFunc(items, w.mayBeLost) {
		return
	}
	_, err := w.runQuery(w.getProfile(w.getOwner(strings.Split(version, "@")[0])), append([]string{"verify"}, formatTarget(version, "")...)...)
	lacksCopy := slices.ContainsFunc(items, func(item fileVersion) bool { return !w.copies[item].Durable })
	isUncertain := slices.ContainsFunc(items, func(item fileVersion) bool { return w.copies[item].DeleteAfter != "" })
	w.requireThat(lacksCopy == (err != nil) || isUncertain, "an item of %s lacks a copy: %t, but 'verify' returns %v", version, lacksCopy, err)
}

// recordRead adds one of the regular files of fetched to the history.
func (w *world) recordRead(user, name, collection string, fetched tree, startTime time.Time) {
	if leaf := chooseOne(w, filePaths...); strings.HasPrefix(fetched[leaf], "file") {
		w.reads = append(w.reads, auditedRead{user, name, fileVersion{collection, leaf, fetched[leaf]}, startTime})
	}
}

// checkAudit requires that the audit of a file has read, unless it reports that records are missing.
func (w *world) checkAudit(read auditedRead) {
	collection := read.version.collection
	if read.user == "" || w.state[newFact(kindTransferred, collection)] != "" || w.state.requireOwner(w.getOwner(collection), collection) != mustSucceed {
		return
	}
	type auditRecord struct {
		User, Name string
		Time       time.Time
	}
	since := read.startTime.Truncate(time.Second)
	result, err := w.runQuery(w.getProfile(w.getOwner(collection)), "audit", collection+":"+read.version.path, "--since", since.Format(time.RFC3339), "--timeout", "3s")
	isListed := slices.ContainsFunc(simtest.DecodeLines[auditRecord](w.t, result), func(record auditRecord) bool {
		return record.User == read.user && record.Name == read.name && record.Time.Sub(since) < lateEffectDelay
	})
	w.requireThat(isListed || result.ExitCode == exitUnavailable, "the audit omits %+v: %v\n%s", read, err, result.Stdout)
}

// checkIndex requires that the index of collection has the present versions of leaves.
func (w *world) checkIndex(collection string, leaves []string) {
	files := w.getIndexedTree(w.state, collection)
	for _, leaf := range leaves {
		w.requireThat(w.indexes[collection] == nil || !w.state.isScanned(collection) || files[leaf] == unknown || w.indexes[collection][leaf] == files[leaf],
			"the index of %s has %q at %s, expected %q", collection, w.indexes[collection][leaf], leaf, files[leaf])
	}
}

// checkPartialProtect requires that a protect which names failed files has saved the other ones of versions, and each
// regular file that has its original and no link's region. The paths of a project's failures have a collection.
// A successful protect must leave each of versions durable, also those of other owners.
func (w *world) checkPartialProtect(o *operation, versions []fileVersion) {
	for _, version := range versions {
		isListed := w.indexes[version.collection] != nil && version.content != "" && version.content != unknown
		w.requireThat(o.result.ExitCode != 0 || !isListed || w.copies[version].Durable,
			"the protect has succeeded, but the copy of %v is %+v", version, w.copies[version])
	}
	var output struct{ Failures []struct{ Path string } }
	if o.result.DecodeJSON(&output) != nil || len(output.Failures) == 0 || o.lacksOriginals || slices.Contains(o.arguments, "--region") {
		return
	}
	for _, version := range versions {
		collection := version.collection
		if w.state.requireOwner(o.user, collection) != mustSucceed || !w.state.isScanned(collection) || version.content == "" || version.content == unknown || w.mayBeLost(version) {
			continue
		}
		isNamed := slices.ContainsFunc(output.Failures, func(failure struct{ Path string }) bool {
			return isWithin(version.path, failure.Path) || isWithin(collection+"/"+version.path, failure.Path)
		})
		mayFail := strings.HasPrefix(version.content, linkPrefix) || w.getIndexedTree(w.state, collection)[version.path] != version.content ||
			slices.Contains(w.listRestrictableLeaves(collection), version.path) || isWithin(version.path, otherRegionDirectory) || version.path == o.changedLeaf
		w.requireThat(w.copies[version].Durable || isNamed && mayFail, "%v is not saved, and these files have failed: %v", version, output.Failures)
	}
}

// checkBaseSnapshot requires that --snapshot 0 has what the last protect of project has saved from collection.
func (w *world) checkBaseSnapshot(project, collection string) {
	listed := tree{}
	for _, entry := range w.listEntries(w.getProfile(w.getOwner(collection)), collection+":", "--snapshot", "0") {
		listed[entry.Path] = findContent(entry.Hash)
	}
	for leaf, expected := range (itemSet{w.state, project, collection}).getTree() {
		other := fileVersion{collection, leaf, listed[leaf]}
		wasArchived := w.state[other.getFact(kindArchived)]+w.state[other.getFact(kindWasArchived)] != ""
		w.requireThat(listed[leaf] == expected || wasArchived, "--snapshot 0 of %s has %q at %s, expected %q", collection, listed[leaf], leaf, expected)
	}
}

// checkUnresolvedLinkCount requires that o counts each link among leaves that has no target, and at most the other such links.
func (w *world) checkUnresolvedLinkCount(o *operation, collection string, leaves []string) {
	var output struct {
		Count *int `json:"unresolved_link_count"`
	}
	files := w.trees[collection]
	if o.result.DecodeJSON(&output) != nil || output.Count == nil || !w.state.isScanned(collection) || w.state[newFact(kindExcluded, collection)] != "" {
		return
	}
	countUnresolved := func(paths []string) int {
		return len(slices.DeleteFunc(slices.Clone(linkPaths), func(link string) bool {
			return !files.isLink(link) || !slices.Contains(paths, link) || files[link] == linkPrefix+".." || len(files.listResolvedLinks([]string{link})) > 0
		}))
	}
	minimum, maximum := countUnresolved(leaves), countUnresolved(slices.Concat(leaves, files.findClosure(leaves)))
	w.requireThat(minimum <= *output.Count && *output.Count <= maximum, "unresolved_link_count is %d, expected %d to %d", *output.Count, minimum, maximum)
}
