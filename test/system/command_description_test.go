package system

import (
	"fmt"
	"slices"
	"strings"
)

const (
	kindListed   = "listed"   // PROJECT
	kindReserved = "reserved" // PROJECT: it was deleted after a tag or a freeze
)

func init() {
	registerAction("project describe", 2, func(w *world) *operation {
		project := w.chooseProject()
		return w.newProjectDescribe(w.chooseActor(project), project, w.state[newFact(kindListed, project)] == "")
	}, "project describe")
	registerAction("project delete", 1, func(w *world) *operation {
		project := chooseOne(w, projects[2:]...)
		if w.state[newFact(kindOwner, project)] == "" {
			w.runOperation(w.newProjectCreate(chooseOne(w, owners...), project), "")
		}
		user, isFrozen := w.chooseActor(project), w.state[newFact(kindFrozen, project)] == isSet
		if isFrozen {
			w.runOperation(w.newProjectDelete(user, project, false), "")
		}
		return w.newProjectDelete(user, project, isFrozen)
	}, "project delete")
}

func (w *world) newProjectDescribe(user, project string, isListed bool) *operation {
	o := w.newUserOperation(user, []string{project}, "project", "describe", project, "--title", "About "+project, fmt.Sprint("--listed=", isListed))
	o.apply = func(s state) verdict {
		s.setValue(newFact(kindListed, project), formatFlag(isListed))
		return max(s.requireVersion4(), s.requireOwner(user, project))
	}
	o.buildOpposite = func() *operation { return w.newProjectDescribe(user, project, !isListed) }
	return o
}

// projectKinds are the kinds of the facts that end with their project.
var projectKinds = []string{kindOwner, kindOriginalOwner, kindFrozen, kindGrant, kindTag, kindItem, kindRule, kindFollowed, kindHeld, kindManifest, kindListed, kindGuest}

func (w *world) newProjectDelete(user, project string, allowsFrozen bool) *operation {
	arguments := []string{"project", "delete", project}
	if allowsFrozen {
		arguments = append(arguments, "--allow-frozen")
	}
	o, deletion := w.newUserOperation(user, []string{project}, arguments...), fmt.Sprint(w.allocateID())
	o.apply = func(s state) verdict {
		result, reserved := max(s.requireVersion4(), s.requireOwner(user, project)), newFact(kindReserved, project)
		if !allowsFrozen {
			result = max(result, s.requireValue(newFact(kindFrozen, project), ""))
		}
		for key, value := range s {
			if strings.Split(key.name, "@")[0] != project || !slices.Contains(projectKinds, key.kind) {
				continue
			}
			if isCited := key.kind == kindTag || key.kind == kindFrozen; isCited && value == isSet {
				s[reserved] = isSet
			} else if (isCited || key.kind == kindManifest) && s[reserved] != isSet {
				s[reserved] = unknown
			}
			delete(s, key)
		}
		s[newFact(kindDeletion, project)] = deletion
		return result
	}
	o.buildOpposite = func() *operation { return w.newProjectCreate(user, project) }
	return o
}

// checkSearch requires that no search of an outsider finds a project of names that s says is unlisted.
func (w *world) checkSearch(s state, names []string) {
	user := chooseOne(w, users[2:]...)
	for _, project := range projects {
		isSelected := len(names) == 0 || slices.Contains(names, project)
		if isSelected && s[newFact(kindListed, project)] == "" && s.requireRole(user, project, "reader", "manager") == mustFail {
			result, _ := w.RunCommand(w.t.Context(), w.getProfile(user), "search", project, "--timeout", "3s")
			w.requireThat(len(result.Stdout) == 0, "%s has found the unlisted %s", user, result.Stdout)
		}
	}
}
