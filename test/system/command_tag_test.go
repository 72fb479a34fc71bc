package system

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

var tags = []string{"v1", "v2", "v3", "v4"}

func init() {
	registerAction("project tag", 4, func(w *world) *operation {
		project := w.chooseProject()
		_, existing, _ := strings.Cut(chooseOne(w, w.state.listVersions(project)...), "@")
		return w.newTag(w.chooseActor(project), project, cmp.Or(chooseOne(w, existing, ""), chooseOne(w, tags...)))
	}, "project tag")
	registerAction("project tag --delete", 2, func(w *world) *operation {
		tag := chooseOne(w, w.state.listFacts(kindTag)...)
		if tag.path == "" {
			return nil
		}
		return w.newTagDeletion(w.chooseActor(tag.name), tag.name, tag.path)
	})
	registerAction("project freeze", 1, func(w *world) *operation {
		existing := w.listProjects()
		project, allowsUnprotected := chooseOne(w, existing[min(1, len(existing)-1):]...), w.drawChance(50)
		o := w.newUserOperation(w.chooseActor(project), []string{project}, "project", "freeze", project, fmt.Sprint("--allow-unprotected=", allowsUnprotected))
		o.apply = func(s state) verdict {
			result := max(w.requireHoldableItems(s, project, allowsUnprotected), s.requireOwner(o.user, project))
			w.holdItems(s, project, allowsUnprotected)
			s[newFact(kindFrozen, project)] = isSet
			return result
		}
		return o
	}, "project freeze")
}

// listVersions returns project, and PROJECT@TAG for each of its tags.
func (s state) listVersions(project string) []string {
	versions := []string{project}
	for _, tag := range tags {
		if s[newPathFact(kindTag, project, tag)] != "" {
			versions = append(versions, project+"@"+tag)
		}
	}
	return versions
}

// requireHoldableItems returns mustSucceed if each item of project has a durable copy, or needs none. checkCopies detects
// a success that lacks one.
func (w *world) requireHoldableItems(s state, project string, allowsUnprotected bool) verdict {
	return mayFailIf(slices.ContainsFunc(s.listItemVersions(project), func(version fileVersion) bool {
		return w.mayBeLost(version) || !allowsUnprotected && (!w.copies[version].Durable || s[version.getFact(kindReleased)] != "")
	}))
}

// holdItems records that a hold cancels a release when that expires, and which items must have a copy.
func (w *world) holdItems(s state, version string, allowsUnprotected bool) {
	for _, item := range s.listFacts(kindItem) {
		if item.name != version {
			continue
		}
		held := s.getItemVersion(item)
		if s.cancelRelease(held, false); held.content == unknown {
			w.forgetReleases(s, held.collection, held.path)
		} else if !allowsUnprotected {
			s[newPathFact(kindHeld, version, item.path)] = held.content
		}
	}
}

// copyItems replaces the items of the version destination with those of source.
func (s state) copyItems(destination, source string) {
	for _, collection := range collections {
		for _, leaf := range leafPaths {
			for _, kind := range []string{kindItem, kindRule, kindFollowed, kindHeld} {
				itemSet{s, destination, collection}.setValue(kind, leaf, itemSet{s, source, collection}.getValue(kind, leaf))
			}
		}
	}
}

// kindManifest has, for a PROJECT and TAG, the only files with which that name can return after its deletion.
const kindManifest = "manifest"

// describeManifest returns the regular files of project, or unknown.
func (s state) describeManifest(project string) string {
	description := "files:"
	for _, collection := range collections {
		for _, leaf := range leafPaths {
			content := itemSet{s, project, collection}.getValue(kindItem, leaf)
			if strings.HasPrefix(content, linkPrefix) {
				content = ""
			}
			if description += content + ","; content == unknown {
				return unknown
			}
		}
	}
	return description
}

func (w *world) newTag(user, project, tag string) *operation {
	return w.newTagWithOption(user, project, tag, w.drawChance(50))
}

func (w *world) newTagWithOption(user, project, tag string, allowsUnprotected bool) *operation {
	o := w.newUserOperation(user, []string{project}, "project", "tag", project, tag, fmt.Sprint("--allow-unprotected=", allowsUnprotected))
	o.apply = func(s state) verdict {
		result, version := max(w.requireHoldableItems(s, project, allowsUnprotected), s.requireOwner(user, project)), project+"@"+tag
		existence, manifest := newPathFact(kindTag, project, tag), newPathFact(kindManifest, project, tag)
		switch description := s.describeManifest(project); s[existence] {
		case isSet:
			w.holdItems(s, version, allowsUnprotected)
			return max(result, mayFail) // A tag never moves.
		case unknown:
			for _, collection := range collections {
				itemSet{s, version, collection}.forgetLeaves(leafPaths...)
			}
			s[manifest], result = unknown, max(result, mayFail)
		default:
			if result = max(result, mayFailIf(s[manifest] != "")); description != unknown {
				result = max(result, s.requireValue(manifest, "", description))
			}
			s[manifest] = description
			s.copyItems(version, project)
		}
		s[existence] = isSet
		w.holdItems(s, version, allowsUnprotected)
		return result
	}
	o.buildOpposite = func() *operation { return w.newTagDeletion(user, project, tag) }
	return o
}

func (w *world) newTagDeletion(user, project, tag string) *operation {
	o := w.newUserOperation(user, []string{project}, "project", "tag", project, tag, "--delete")
	o.apply = func(s state) verdict {
		existence := newPathFact(kindTag, project, tag)
		result := max(s.requireOwner(user, project), mayFailIf(s[existence] != isSet))
		delete(s, existence)
		if s.copyItems(project+"@"+tag, ""); !s.hasVersion4() {
			s[newPathFact(kindManifest, project, tag)] = unknown
		}
		return result
	}
	o.buildOpposite = func() *operation { return w.newTag(user, project, tag) }
	return o
}
