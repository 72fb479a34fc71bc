package system

import (
	"cmp"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
)

func init() {
	registerAction("protect", 12, func(w *world) *operation {
		collection := w.chooseCollection()
		w.editTreeRandomly(collection)
		return w.newProtect(w.chooseActor(collection), collection, w.choosePath())
	}, "protect")
	registerAction("protect --retain-until", 1, func(w *world) *operation {
		collection := collections[len(collections)-1]
		return w.newProtect(w.chooseActor(collection), collection, w.choosePath(), "--retain-until", "+1d")
	})
	registerAction("protect --region", 3, func(w *world) *operation {
		collection := w.chooseCollection()
		if w.editTreeRandomly(collection); w.lastRestoreID != "" && w.drawChance(70) {
			w.releasePreservedFragments()
		}
		return w.newProtect(w.chooseActor(collection), collection, cmp.Or(w.choosePath(), "a"), "--region", narrowRegion)
	})
	registerAction("protect in the other region", 1, func(w *world) *operation {
		collection := w.chooseCollection()
		if original := w.trees[collection][chooseOne(w, filePaths...)]; original != "" && w.drawChance(50) {
			w.writeLeaf(collection, otherRegionDirectory+"/f1", original)
		}
		return w.newProtect(w.chooseActor(collection), collection, otherRegionDirectory, "--region", otherRegion)
	})
	registerAction("protect a project's path", 2, func(w *world) *operation {
		project, collection := w.chooseProject(), w.chooseCollection()
		w.editTreeRandomly(collection)
		return w.newProjectPathProtect(w.chooseActor(project), project, path.Join(collection, w.choosePath()), chooseOne(w, nil, nil, []string{"--region", narrowRegion})...)
	})
	registerAction("protect project", 5, func(w *world) *operation {
		project := w.chooseProject()
		if w.drawChance(30) {
			w.editTree(w.chooseCollection())
		}
		return w.newProjectProtect(w.chooseActor(project), project)
	})
	registerAction("protect project --retain-until", 1, func(w *world) *operation {
		project := projects[min(1, len(projects)-1)]
		return w.newProjectProtect(w.chooseActor(project), project, "--retain-until", "+1d")
	})
	registerAction("protect project --region", 1, func(w *world) *operation {
		project := w.chooseProject()
		return w.newProjectProtect(w.chooseActor(project), project, "--region", narrowRegion)
	})
	registerAction("protect project without originals", 2, buildProtectWithoutOriginals)
	registerAction("compact", 2, func(w *world) *operation { return w.newCompaction(w.chooseCollection()) }, "compact")
}

func (w *world) newCompaction(collection string) *operation {
	o := w.newUserOperation(w.chooseActor(collection), []string{collection}, "compact", collection)
	o.apply = func(s state) verdict { return max(mayFail, s.requireOwner(o.user, collection)) }
	return o
}

// buildProtectWithoutOriginals releases a collection, and protects a project while the collection's root is absent.
func buildProtectWithoutOriginals(w *world) *operation {
	project := w.chooseProject()
	user := w.getOwner(project)
	collection, hiddenRoot := w.chooseCollectionOf(user), w.allocatePath("root")
	if w.drawChance(50) {
		w.runOperation(w.newProtect(user, collection, chooseOne(w, linkPaths...), "--region", narrowRegion), "")
	}
	w.runOperation(w.newProjectProtect(user, project, chooseOne(w, nil, nil, []string{"--region", narrowRegion})...), "")
	w.runOperation(w.newUnprotect(user, collection, ""), "")
	w.recordEvent("  the root of %s is absent", collection)
	require.NoError(w.t, os.Rename(w.getRoot(collection), hiddenRoot))
	o := w.newProjectProtect(user, project)
	o.lacksOriginals = true
	o.finish = func() { require.NoError(w.t, os.Rename(hiddenRoot, w.getRoot(collection))) }
	return o
}

// restrictLeaves also restricts the saved files to which a saved version of a link among leaves leads.
func (s state) restrictLeaves(collection string, leaves []string) {
	referenced := slices.DeleteFunc(s.listReferencedVersions(), func(version fileVersion) bool { return version.collection != collection })
	for _, links := range listLinkTrees(referenced) {
		for _, link := range leaves {
			_, targets := links.resolveLink(link)
			for _, target := range referenced {
				if links.isLink(link) && len(targets) < len(leafPaths) && slices.Contains(targets, target.path) && slices.Contains(filePaths, target.path) {
					s[target.getFact(kindRestricted)] = isSet
				}
			}
		}
	}
	for _, leaf := range leaves {
		s[newPathFact(kindRestricted, collection, leaf)] = isSet
	}
}

// listContents returns the distinct contents that versions have at leaf.
func listContents(versions []fileVersion, leaf string) (contents []string) {
	for _, version := range versions {
		if version.path == leaf && !slices.Contains(contents, version.content) {
			contents = append(contents, version.content)
		}
	}
	return contents
}

// cancelRelease ends the release of version, or makes it unknown unless isCertain.
func (s state) cancelRelease(version fileVersion, isCertain bool) {
	if release := version.getFact(kindReleased); isCertain {
		delete(s, release)
	} else if s[release] != "" {
		s[release] = unknown
	}
}

func (w *world) newProtect(user, collection, subtree string, flags ...string) *operation {
	o := w.newUserOperation(user, []string{collection}, append([]string{"protect", collection + ":" + subtree}, flags...)...)
	o.apply = func(s state) verdict {
		files, named := w.getIndexedTree(s, collection), listLeaves(subtree)
		targets := slices.DeleteFunc(files.findClosure(files.listResolvedLinks(named)), func(leaf string) bool { return files[leaf] == "" })
		saved, earlierLatest := slices.Concat(named, targets), s[newPathFact(kindLatest, collection, o.changedLeaf)]
		for _, leaf := range slices.Concat(named, files.findClosure(named)) {
			isCertain := s.isScanned(collection) && slices.Contains(saved, leaf) && files[leaf] == w.trees[collection][leaf]
			s.cancelRelease(fileVersion{collection, leaf, w.trees[collection][leaf]}, isCertain)
			if s.setValue(newPathFact(kindLatest, collection, leaf), files[leaf]); !s.isScanned(collection) || !slices.Contains(saved, leaf) || o.result.ExitCode != 0 {
				s[newPathFact(kindLatest, collection, leaf)] = unknown
			}
		}
		if slices.Contains(nestedPaths, subtree) || slices.Contains(files.findClosure(named), variablePath) {
			// A file replaces a link at its parent's path, and the reverse.
			for _, leaf := range listLeaves(variablePath) {
				if latest := newPathFact(kindLatest, collection, leaf); s[latest] != files[leaf] {
					s[latest] = unknown
				}
			}
		}
		if slices.Contains(flags, otherRegion) {
			s[newPathFact(kindRestricted, collection, otherRegionDirectory)] = otherRegion
		}
		if slices.Contains(flags, narrowRegion) {
			w.narrowedLeaves[collection] = appendMissing(w.narrowedLeaves[collection], named...)
			s.restrictLeaves(collection, named)
			if s.isScanned(collection) && s[newFact(kindExcluded, collection)] == "" {
				s.restrictLeaves(collection, files.listRegionTargets(named))
			}
		}
		s.restrictLinkTargets(collection, files, saved)
		for _, link := range files.listResolvedLinks(named) {
			// The target keeps that rule when the link changes.
			if _, targets := files.resolveLink(link); s[newPathFact(kindRestricted, collection, link)] == isSet && s.isScanned(collection) && s[newFact(kindExcluded, collection)] == "" {
				for _, leaf := range targets {
					s[newPathFact(kindRestricted, collection, leaf)] = isSet
				}
			}
		}
		id := s.recordSnapshot(collection, o)
		if slices.Contains(flags, "--retain-until") {
			w.retainSnapshot(s, collection, id, saved)
		}
		if o.changedLeaf != "" {
			w.forgetReleases(s, collection, o.changedLeaf)
			s[fact{kindSaved, collection, o.changedLeaf, id}] = unknown
			// An older scan never supersedes a newer one.
			if latest := newPathFact(kindLatest, collection, o.changedLeaf); earlierLatest == files[o.changedLeaf] {
				s.setValue(latest, earlierLatest)
			} else {
				s[latest] = unknown
			}
		}
		isAbsent := files.isLeaf(subtree) && (files[subtree] == "" || files[subtree] == unknown)
		mayProtect := s.requireOwner(user, collection)
		if len(flags) == 0 || flags[0] == "--every" {
			// A manager's protect runs at the owner's agent.
			mayProtect = min(mayProtect, max(s.requireRole(user, collection, "manager"), min(mayFail, s.requireOwner(w.getOwner(collection), collection))))
		}
		return max(mayProtect, mayFailIf(!s.isScanned(collection) || isAbsent || w.mayHaveRegionConflict(collection) || len(flags) > 0 && w.mayRefuseFlags(collection, named)))
	}
	o.checkResult = func() {
		var versions []fileVersion
		for _, leaf := range listLeaves(subtree) {
			versions = append(versions, fileVersion{collection, leaf, w.getIndexedTree(w.state, collection)[leaf]})
		}
		if w.checkPartialProtect(o, versions); o.result.ExitCode == 0 {
			w.checkIndex(collection, listLeaves(subtree))
			w.checkUnresolvedLinkCount(o, collection, listLeaves(subtree))
		}
	}
	if len(flags) == 0 {
		w.addLaterRun(o, collection, subtree, func() *operation { return w.newProtect(user, collection, subtree) })
	}
	o.buildOpposite = func() *operation { return w.newUnprotect(user, collection, w.chooseOverlappingPath(subtree)) }
	return o
}

// mayRefuseFlags reports whether a protect of leaves may fail for its region or retention. An episode has no absent site,
// so there only a path that leads to otherRegionDirectory can cause that.
func (w *world) mayRefuseFlags(collection string, leaves []string) bool {
	versions := w.listPastVersions(collection, "")
	sharedContents := listContents(versions, otherRegionDirectory+"/f1")
	return !w.hasEpisodes() || slices.ContainsFunc(versions, func(version fileVersion) bool {
		isOther := isWithin(version.path, otherRegionDirectory)
		return version.content == linkPrefix+".." || version.content == otherRegionLink ||
			isOther && slices.Contains(leaves, version.path) || !isOther && slices.Contains(sharedContents, version.content)
	})
}

// mayHaveRegionConflict reports whether a link in narrowRegion may lead to otherRegionDirectory, which fails any protect.
func (w *world) mayHaveRegionConflict(collection string) bool {
	return len(w.narrowedLeaves[collection]) > 0 && slices.ContainsFunc(w.listPastVersions(collection, ""), func(version fileVersion) bool {
		return version.content == otherRegionLink
	})
}

// restrictLinkTargets passes the region of each restricted link to those of its targets that are in saved.
func (s state) restrictLinkTargets(collection string, files tree, saved []string) {
	links := files.listResolvedLinks(linkPaths)
	if slices.Contains(links, variablePath) {
		links = append(links, nestedPaths...) // A restricted path beneath a link leads to its target too.
	}
	for _, link := range links {
		_, targets := files.resolveLink(link)
		for _, leaf := range targets {
			if s[newPathFact(kindRestricted, collection, link)] == isSet && slices.Contains(saved, leaf) && files[leaf] != "" && files[leaf] != unknown {
				s[fileVersion{collection, leaf, files[leaf]}.getFact(kindRestricted)] = isSet
			}
		}
	}
}

// recordSnapshot adds the snapshot that protect has printed, or allows any new one if it has failed.
func (s state) recordSnapshot(collection string, protect *operation) (id string) {
	var output struct {
		SnapshotID uint64 `json:"snapshot_id"`
	}
	if protect.result.ExitCode != 0 || protect.isFaulted {
		s[newFact(kindSnapshot, collection)] = unknown
	}
	if protect.result.ExitCode != 0 {
		return ""
	}
	_ = protect.result.DecodeJSON(&output) // No snapshot has the ID 0.
	id = fmt.Sprint(output.SnapshotID)
	s[newPathFact(kindSnapshot, collection, id)], s[newPathFact(kindRecorded, collection, id)] = isSet, isSet
	for _, leaf := range leafPaths {
		s.setValue(fact{kindSaved, collection, leaf, id}, s[newPathFact(kindLatest, collection, leaf)])
	}
	return id
}

// retainSnapshot records a --retain-until that outlasts the run. It may also bind the snapshot's files outside saved.
func (w *world) retainSnapshot(s state, collection, id string, saved []string) {
	s[newPathFact(kindRetained, collection, id)], s[newFact(kindRetained, collection)] = isSet, isSet
	for _, version := range w.listPastVersions(collection, "") {
		retention, latest := version.getFact(kindRetained), s[newPathFact(kindLatest, collection, version.path)]
		if latest == version.content && slices.Contains(saved, version.path) {
			s[retention] = isSet
		} else if latest == version.content || latest == unknown {
			s[retention] = cmp.Or(s[retention], unknown)
		}
	}
}

func (w *world) newProjectProtect(user, project string, flags ...string) *operation {
	return w.newProjectPathProtect(user, project, "", flags...)
}

// newProjectPathProtect protects subtree, which is empty or begins with a collection.
func (w *world) newProjectPathProtect(user, project, subtree string, flags ...string) *operation {
	o := w.newUserOperation(user, append([]string{project}, collections...), append([]string{"protect", project + ":" + subtree}, flags...)...)
	earlierCopies, isNarrowing := w.copies, slices.Contains(flags, narrowRegion)
	o.apply = func(s state) verdict {
		result := max(s.requireRole(user, project, "reader", "manager"), mayFailIf(w.mayHaveLostStripes))
		hasItem := false
		for _, item := range s.listFacts(kindItem) {
			version := s.getItemVersion(item)
			if item.name != project {
				continue
			}
			w.projectCopies[version] = true
			isNamed := slices.Contains([]string{ruleMirror, ruleName, rulePinned}, s[newPathFact(kindRule, project, item.path)])
			// A link that the project has only as a part of a chain gets no rule.
			isRestricted := isNarrowing && (isNamed || !strings.HasPrefix(version.content, linkPrefix))
			if isRestricted || isNarrowing && (subtree != "" || s[newPathFact(kindRule, project, item.path)] != "" || !isWithin(version.path, variablePath)) {
				w.narrowedLeaves[version.collection] = appendMissing(w.narrowedLeaves[version.collection], listLeaves(version.path)...)
			}
			// A version that has a copy, even a released one, needs no original.
			listed, hasCopy := earlierCopies[version]
			mayExpire := listed.DeleteAfter != "" && (s[version.getFact(kindReleased)] == "" || s.mayBeDeleted(version, o.endTime))
			isOwner := s.requireOwner(user, version.collection) != mustFail
			hasOriginal := w.hasEpisodes() && !o.lacksOriginals && w.trees[version.collection][version.path] == version.content
			isRefused := len(flags) > 0 && (!hasOriginal || w.mayRefuseFlags(version.collection, []string{version.path})) || w.mayHaveRegionConflict(version.collection)
			hasItem, result = hasItem || isWithin(item.path, subtree), max(result, mayFailIf(!isOwner || isRefused || !hasOriginal && (!hasCopy || mayExpire) || !s.isScanned(version.collection)))
			if !isOwner {
				continue
			}
			// An item outside subtree may be the target of a link.
			if version.content == unknown || !isWithin(item.path, subtree) {
				w.forgetReleases(s, version.collection, version.path)
				continue
			}
			if slices.Contains(flags, "--retain-until") {
				s[version.getFact(kindRetained)] = isSet
			}
			s.cancelRelease(version, true)
			if s[version.getFact(kindKept)] = isSet; isRestricted {
				s.restrictLeaves(version.collection, []string{version.path})
			}
		}
		for _, collection := range collections {
			if items := (itemSet{s, project, collection}).getTree(); s.requireOwner(user, collection) == mustSucceed && o.result.ExitCode == 0 {
				s.restrictLinkTargets(collection, items, slices.DeleteFunc(slices.Clone(filePaths), func(leaf string) bool {
					return earlierCopies[fileVersion{collection, leaf, items[leaf]}].hasKeptCopy() || !isWithin(collection+"/"+leaf, subtree)
				}))
			}
		}
		return max(result, mayFailIf(!hasItem))
	}
	o.checkResult = func() {
		w.checkPartialProtect(o, slices.DeleteFunc(w.state.listItemVersions(project), func(version fileVersion) bool {
			return !isWithin(version.collection+"/"+version.path, subtree)
		}))
		if collection := w.chooseCollection(); o.result.ExitCode == 0 && subtree == "" && w.state.requireOwner(user, collection) == mustSucceed {
			w.checkBaseSnapshot(project, collection)
		}
	}
	o.buildOpposite = func() *operation {
		collection := w.chooseCollectionOf(user)
		return w.newUnprotect(user, collection, chooseOne(w, "", "a"))
	}
	return o
}

func (w *world) chooseCollection() string { return chooseOne(w, collections...) }

// chooseCollectionOf prefers a collection that user owns.
func (w *world) chooseCollectionOf(user string) string {
	owned := slices.DeleteFunc(slices.Clone(collections), func(collection string) bool { return w.getOwner(collection) != user })
	return cmp.Or(chooseOne(w, owned...), collections[0])
}

// forgetReleases makes the release of each version of a path unknown.
func (w *world) forgetReleases(s state, collection, subtree string) {
	for _, version := range w.listPastVersions(collection, subtree) {
		s.cancelRelease(version, false)
	}
}
