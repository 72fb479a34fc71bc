package system

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"
)

// kindRule has, with the name and path of kindItem, what the last addition or removal at or above it has left.
const kindRule = "rule"

// kindFollowed has, likewise, the text of a link whose targets --links content has pinned.
const kindFollowed = "followed"

const (
	ruleMirror = "mirror"
	ruleName   = "name"
	rulePinned = "pinned"
	// ruleRemoved is followed by the operand of the removal.
	ruleRemoved = "removed:"
)

var projects = []string{"paper", "thesis", "poster", "report"}

func init() {
	registerAction("project create", 1, func(w *world) *operation {
		return w.newProjectCreate(chooseOne(w, owners...), chooseOne(w, projects[2:]...))
	}, "project create")
	registerAction("project create and add", 1, func(w *world) *operation {
		collection, project := w.chooseCollection(), chooseOne(w, projects[2:]...)
		w.runOperation(w.newProjectCreate(w.getOwner(collection), project), "")
		return w.newProjectAdd(w.getOwner(collection), project, collection, "", "content", "")
	})
	registerAction("project add", 12, buildProjectAdd, "project add")
	registerAction("project add --confirm-withheld", 2, buildWithheldConfirmation)
	registerAction("project update", 6, func(w *world) *operation {
		project := w.chooseProject()
		user := w.chooseContributor(project)
		w.editTreeRandomly(w.chooseCollectionOf(user))
		return w.newProjectUpdate(user, project, chooseOne(w, "content", "content", "content", "keep", ""))
	}, "project update")
	registerAction("project update --no-scan", 1, func(w *world) *operation {
		project := w.chooseProject()
		user := w.getOwner(project)
		for _, collection := range collections {
			if !w.state.isScanned(collection) {
				return nil
			}
			w.editTreeRandomly(collection)
			publish := w.newPublish(w.getOwner(collection), collection)
			if w.runOperation(publish, ""); publish.result.ExitCode != 0 {
				return nil
			}
		}
		o := w.newProjectUpdate(user, project, chooseOne(w, "content", "keep"))
		o.arguments = append(o.arguments, "--no-scan")
		return o
	})
	registerAction("project remove", 7, func(w *world) *operation {
		items := w.state.listFacts(kindItem)
		links := slices.DeleteFunc(slices.Clone(items), func(item fact) bool { return !strings.HasPrefix(w.state[item], linkPrefix) })
		item := chooseOne(w, chooseOne(w, items...), cmp.Or(chooseOne(w, links...), chooseOne(w, items...)))
		if item.path == "" {
			return nil
		}
		version := w.state.getItemVersion(item)
		subtree := chooseOne(w, version.path, version.path, chooseOne(w, linkPaths...), strings.Split(version.path, "/")[0])
		return w.newProjectRemove(item.name, version.collection, subtree)
	}, "project remove")
}

func (w *world) listProjects() []string {
	return slices.DeleteFunc(slices.Clone(projects), func(project string) bool { return w.state[newFact(kindOwner, project)] == "" })
}

// chooseProject prefers a project that is not frozen.
func (w *world) chooseProject() (project string) {
	for range 3 {
		if project = chooseOne(w, w.listProjects()...); w.state[newFact(kindFrozen, project)] == "" {
			break
		}
	}
	return project
}

// chooseContributor returns a manager of project, or the result of chooseActor.
func (w *world) chooseContributor(project string) string {
	if other := getOtherOwner(w.getOwner(project)); w.drawChance(40) && w.state.requireRole(other, project, "manager") == mustSucceed {
		return other
	}
	return w.chooseActor(project)
}

// itemSet is the part of PROJECT or PROJECT@TAG that is from one collection.
type itemSet struct {
	state               state
	version, collection string
}

func (i itemSet) getValue(kind, leaf string) string {
	return i.state[newPathFact(kind, i.version, i.collection+"/"+leaf)]
}

func (i itemSet) setValue(kind, leaf, value string) {
	i.state.setValue(newPathFact(kind, i.version, i.collection+"/"+leaf), value)
}

func (i itemSet) getTree() tree {
	items := tree{}
	for _, leaf := range leafPaths {
		if content := i.getValue(kindItem, leaf); content != "" {
			items[leaf] = content
		}
	}
	return items
}

func (i itemSet) listLeavesWithRule(rules ...string) []string {
	return slices.DeleteFunc(slices.Clone(leafPaths), func(leaf string) bool { return !slices.Contains(rules, i.getValue(kindRule, leaf)) })
}

// forgetLeaves makes the items and rules of leaves unknown.
func (i itemSet) forgetLeaves(leaves ...string) {
	for _, leaf := range leaves {
		i.setValue(kindItem, leaf, unknown)
		i.setValue(kindRule, leaf, unknown)
	}
}

// forgetChangedType makes the items at variablePath unknown if a link there may replace a directory, or the reverse.
func (w *world) forgetChangedType(items itemSet) (mayHaveChanged bool) {
	leaves := listLeaves(variablePath)
	wasDirectory := slices.ContainsFunc(nestedPaths, func(leaf string) bool { return len(w.listPastVersions(items.collection, leaf)) > 0 })
	if !wasDirectory || !slices.ContainsFunc(leaves, func(leaf string) bool { return items.getValue(kindItem, leaf)+items.getValue(kindRule, leaf) != "" }) {
		return false
	}
	for _, leaf := range leaves {
		if !strings.HasPrefix(items.getValue(kindRule, leaf), ruleRemoved) {
			items.forgetLeaves(leaf)
		}
	}
	return true
}

// pinTargets applies --links content. The targets of requiredLinks must be pinned, and those of optionalLinks may be.
func (i itemSet) pinTargets(files tree, requiredLinks, optionalLinks []string) {
	var required []string
	changeable := i.listLeavesWithRule("", ruleMirror, ruleName)
	for _, link := range files.listResolvedLinks(requiredLinks) {
		closure := files.findClosure([]string{link})
		if slices.ContainsFunc(closure, func(leaf string) bool { return !slices.Contains(changeable, leaf) }) {
			continue
		}
		// A link within the target is only named in a warning, if an earlier command has added it by name.
		chain, targets := files.resolveLink(link)
		if len(targets) > 1 && slices.ContainsFunc(targets, func(leaf string) bool {
			return strings.HasPrefix(files[leaf], linkPrefix) && i.getValue(kindRule, leaf) != "" && !slices.Contains(requiredLinks, leaf)
		}) {
			required = slices.Concat(required, chain[1:], targets)
		} else {
			required = append(required, closure...)
			i.setValue(kindFollowed, link, files[link])
			for _, member := range chain[1:] {
				if i.getValue(kindRule, member) != "" && !slices.Contains([]string{files[member], unknown, ""}, i.getValue(kindItem, member)) {
					i.setValue(kindFollowed, member, files[member]) // The chain pins a new text of a link that was added itself.
				}
			}
		}
	}
	// A chain may continue with a pinned text.
	links := slices.Concat(requiredLinks, optionalLinks)
	for range 2 {
		links = slices.Concat(links, files.findClosure(links), i.getTree().findClosure(links))
	}
	for _, leaf := range slices.Concat(files.findClosure(links), i.getTree().findClosure(links)) {
		item, rule := i.getValue(kindItem, leaf), i.getValue(kindRule, leaf)
		if item == files[leaf] || rule == rulePinned && item != "" {
			continue
		}
		if item == "" && rule != "" && !strings.HasPrefix(rule, ruleRemoved) {
			i.setValue(kindRule, leaf, unknown)
		}
		if i.setValue(kindItem, leaf, unknown); slices.Contains(required, leaf) && files[leaf] != "" {
			i.setValue(kindItem, leaf, files[leaf])
		}
	}
}

// lacksTarget reports whether one of links leads to a regular file of files that is certainly not an item.
func (i itemSet) lacksTarget(files tree, links []string) bool {
	return slices.ContainsFunc(files.listResolvedLinks(links), func(link string) bool {
		_, targets := files.resolveLink(link)
		return len(targets) == 1 && files[targets[0]] != unknown && i.getValue(kindItem, targets[0]) == ""
	})
}

// releaseTargets allows each item to leave that no added link certainly needs. checkLinkTargets requires that it does.
func (i itemSet) releaseTargets() {
	items, named := i.getTree(), i.listLeavesWithRule(ruleMirror, ruleName, rulePinned)
	var followed []string
	for _, link := range linkPaths {
		if i.getValue(kindFollowed, link) == items[link] && slices.Contains(named, link) {
			followed = append(followed, link)
		} else {
			i.setValue(kindFollowed, link, "")
		}
	}
	needed := slices.Concat(named, items.findClosure(items.listResolvedLinks(followed)))
	for leaf := range items {
		if !slices.Contains(needed, leaf) {
			i.setValue(kindItem, leaf, unknown)
		}
	}
}

func (w *world) newProjectCreate(user, project string) *operation {
	o := w.newUserOperation(user, []string{project}, "project", "create", project)
	o.apply = func(s state) verdict {
		owner := newFact(kindOwner, project)
		result := max(s.requireActive(user), s.requireValue(owner, "", user), mayFailIf(s[owner] == user),
			s.requireValue(newFact(kindReserved, project), ""))
		if s[owner] == unknown || s[newFact(kindVersion, "")] == unknown {
			s[newFact(kindOriginalOwner, project)] = unknown
		} else if s[owner] == "" && s.hasVersion4() {
			s[newFact(kindOriginalOwner, project)] = isSet
		}
		s[owner] = user
		return result
	}
	o.buildOpposite = func() *operation { return w.newProjectDelete(user, project, false) }
	return o
}

func buildProjectAdd(w *world) *operation {
	project := w.chooseProject()
	user := w.chooseContributor(project)
	collection := w.chooseCollectionOf(user)
	w.editTreeRandomly(collection)
	if owner := w.getOwner(collection); w.drawChance(10) && w.state.isScanned(collection) && w.state.requireOwner(owner, collection) == mustSucceed {
		w.runOperation(w.newPublish(owner, collection), "")
		o := w.newProjectAdd(user, project, collection, w.choosePath(), chooseOne(w, "content", "keep"), "")
		o.arguments, o.buildLaterRun = append(o.arguments, "--no-scan"), nil
		return o
	}
	if w.drawChance(15) {
		return w.newProjectAdd(user, project, collection, w.choosePath(), "keep", chooseOne(w, w.state.listSnapshots(collection)...))
	}
	return w.newProjectAdd(user, project, collection, w.choosePath(), chooseOne(w, "content", "content", "content", "keep", ""), "")
}

// buildWithheldConfirmation prefers a removed path. Only federation version 2 leaves withheld files, so the command
// must neither pin a file nor return one that was withdrawn.
func buildWithheldConfirmation(w *world) *operation {
	project, collection, subtree := w.chooseProject(), w.chooseCollection(), w.choosePath()
	for _, rule := range w.state.listFacts(kindRule) {
		if strings.HasPrefix(w.state[rule], ruleRemoved) && w.drawChance(50) {
			project = strings.Split(rule.name, "@")[0]
			collection, subtree, _ = strings.Cut(rule.path, "/")
		}
	}
	w.editTreeRandomly(collection)
	o := w.newUserOperation(w.chooseActor(collection), []string{project, collection}, "project", "add", project, collection+":"+subtree, "--confirm-withheld")
	o.apply = func(s state) verdict { return max(mayFail, s.requireOwner(o.user, collection)) }
	return o
}

// newProjectAdd omits --links or --snapshot if linkMode or snapshotID is empty.
func (w *world) newProjectAdd(user, project, collection, subtree, linkMode, snapshotID string) *operation {
	o := w.newUserOperation(user, []string{project, collection}, "project", "add", project, collection+":"+subtree)
	rule := ruleMirror
	if linkMode != "" {
		o.arguments = append(o.arguments, "--links", linkMode)
	}
	if snapshotID != "" {
		rule, o.arguments = rulePinned, append(o.arguments, "--snapshot", snapshotID)
	} else if w.trees[collection].isLeaf(subtree) {
		rule = ruleName
	}
	o.apply = func(s state) verdict {
		items, files, leaves := itemSet{s, project, collection}, w.getIndexedTree(s, collection), listLeaves(subtree)
		result := max(s.requireRole(user, project, "manager"), s.requireOwner(user, collection), s.requireValue(newFact(kindFrozen, project), ""))
		if snapshotID != "" {
			files = s.getSnapshotTree(collection, snapshotID)
		}
		if !s.isScanned(collection) || !slices.ContainsFunc(leaves, func(leaf string) bool { return files[leaf] != "" && files[leaf] != unknown }) {
			// The versions are those of an earlier scan or snapshot.
			items.forgetLeaves(leaves...)
			for _, leaf := range leafPaths {
				items.setValue(kindItem, leaf, unknown)
			}
			return max(result, mayFail)
		}
		mayChangeType, earlierItem := w.forgetChangedType(items), items.getValue(kindItem, o.changedLeaf)
		added := items.addLeaves(files, subtree, rule)
		if linkMode == "content" {
			isRemovedOrPinned := func(leaf string) bool {
				return !slices.Contains(items.listLeavesWithRule("", ruleMirror, ruleName), leaf)
			}
			result = max(result, mayFailIf(slices.ContainsFunc(files.findClosure(leaves), isRemovedOrPinned)))
			items.pinTargets(files, added, leaves)
		}
		if linkMode == "" && snapshotID == "" && items.lacksTarget(files, added) {
			return mustFail
		}
		items.releaseTargets()
		if o.changedLeaf != "" && earlierItem != files[o.changedLeaf] {
			items.setValue(kindItem, o.changedLeaf, unknown)
		}
		return max(result, mayFailIf(linkMode == "" || snapshotID != "" || len(added) == 0 || mayChangeType))
	}
	if snapshotID == "" {
		w.addLaterRun(o, collection, subtree, func() *operation { return w.newProjectAdd(user, project, collection, subtree, linkMode, "") })
	}
	o.buildOpposite = func() *operation { return w.newProjectRemove(project, collection, w.chooseOverlappingPath(subtree)) }
	return o
}

// addLeaves pins subtree, except for the paths beneath it that were removed, and returns the pinned leaves.
func (i itemSet) addLeaves(files tree, subtree, rule string) (added []string) {
	if slices.Contains(directories, subtree) && rule == ruleMirror {
		i.setValue(kindRule, subtree, "")
	}
	for _, leaf := range listLeaves(subtree) {
		removedPath, isRemoved := strings.CutPrefix(i.getValue(kindRule, leaf), ruleRemoved)
		switch {
		// A file that was added by name to a removed directory does not become a part of the root's mirror.
		case removedPath == unknown && leaf != subtree, subtree == "" && !isRemoved && i.getValue(kindRule, path.Dir(leaf)) != "":
			i.forgetLeaves(leaf)
		case !isRemoved || leaf == subtree || isWithin(subtree, removedPath):
			i.setValue(kindItem, leaf, files[leaf])
			i.setValue(kindRule, leaf, rule)
			i.setValue(kindFollowed, leaf, "")
			added = append(added, leaf)
		}
	}
	return added
}

// newProjectUpdate omits --links if linkMode is empty.
func (w *world) newProjectUpdate(user, project, linkMode string) *operation {
	o := w.newUserOperation(user, append([]string{project}, collections...), "project", "update", project, "--owned-only")
	if linkMode != "" {
		o.arguments = append(o.arguments, "--links", linkMode)
	}
	o.apply = func(s state) verdict {
		result := mayFailIf(!w.hasEpisodes() || linkMode == "" || len(s.listItemVersions(project)) == 0)
		for _, collection := range collections {
			items, files := itemSet{s, project, collection}, w.getIndexedTree(s, collection)
			if s.requireOwner(user, collection) == mustFail {
				continue
			}
			mayRefuseTarget := linkMode == "content" && len(items.listLeavesWithRule("", ruleMirror, ruleName)) < len(leafPaths)
			result = max(result, mayFailIf(w.forgetChangedType(items) || mayRefuseTarget || !s.isScanned(collection)))
			var changed, mirroredTargets []string
			for _, link := range linkPaths {
				// An update also mirrors a directory that was added as a link's target.
				if chain, targets := items.getTree().resolveLink(link); len(chain) > 0 && len(targets) > 1 {
					mirroredTargets = append(mirroredTargets, targets...)
				}
			}
			for _, leaf := range leafPaths {
				switch item, rule := items.getValue(kindItem, leaf), items.getValue(kindRule, leaf); {
				case rule == rulePinned || item == "" && strings.HasPrefix(rule, ruleRemoved):
				case !s.isScanned(collection):
					items.setValue(kindItem, leaf, unknown)
				case item == files[leaf]:
				case rule == ruleName && files[leaf] == "":
				case rule == ruleMirror || rule == ruleName:
					if items.setValue(kindItem, leaf, files[leaf]); item != unknown {
						changed = append(changed, leaf)
					}
				case item != "" || rule == unknown || slices.Contains(mirroredTargets, leaf):
					items.setValue(kindItem, leaf, unknown)
				}
			}
			if linkMode == "content" {
				items.pinTargets(files, changed, slices.Collect(maps.Keys(items.getTree())))
			} else if linkMode == "" && items.lacksTarget(files, changed) {
				return mustFail
			}
			items.releaseTargets()
		}
		return max(result, s.requireRole(user, project, "manager"), s.requireValue(newFact(kindFrozen, project), ""))
	}
	o.buildOpposite = func() *operation { return w.newProjectRemove(project, w.chooseCollectionOf(user), w.choosePath()) }
	return o
}

// newProjectRemove removes from PROJECT or PROJECT@TAG, as the owner of the project or of the collection.
func (w *world) newProjectRemove(version, collection, subtree string) *operation {
	project, tag, isTag := strings.Cut(version, "@")
	user := w.getOwner(chooseOne(w, project, collection))
	o := w.newUserOperation(user, []string{project, collection}, "project", "remove", project, path.Join(collection, subtree))
	if isTag {
		o.arguments = append(o.arguments, "--tag", tag)
	} else {
		o.buildOpposite = func() *operation {
			return w.newProjectAdd(w.getOwner(collection), project, collection, subtree, "content", "")
		}
	}
	o.apply = func(s state) verdict {
		hasItem := slices.ContainsFunc(listLeaves(subtree), func(leaf string) bool {
			return !slices.Contains([]string{"", unknown}, itemSet{s, version, collection}.getValue(kindItem, leaf))
		})
		for _, affected := range s.listVersions(project) {
			if !isTag || affected == version {
				itemSet{s, affected, collection}.removeLeaves(subtree)
			}
		}
		return max(mayFailIf(!hasItem || s.requireOwner(user, collection) != mustSucceed), min(s.requireRole(user, project, "manager"), s.requireOwner(user, collection)))
	}
	return o
}

func (i itemSet) removeLeaves(subtree string) {
	if slices.Contains(directories, subtree) {
		i.setValue(kindRule, subtree, ruleRemoved+subtree)
	}
	for _, leaf := range listLeaves(subtree) {
		rule := ruleRemoved + subtree
		// The manual leaves open whether an earlier removal within subtree outlasts the next addition of subtree.
		if earlier := i.getValue(kindRule, leaf); leaf != subtree && earlier != rule && (earlier == unknown || strings.HasPrefix(earlier, ruleRemoved)) {
			rule = ruleRemoved + unknown
		}
		i.setValue(kindItem, leaf, "")
		i.setValue(kindRule, leaf, rule)
	}
	i.releaseTargets()
}
