package system

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A group has the facts kindOwner and kindGrant under its name, and is the path of the grants to it.
var groups = []string{"group:lab", "group:team"}

// kindDeletion has, for a group or project, a value that each deletion changes.
const kindDeletion = "deletion"

func init() {
	registerAction("group create", 1, func(w *world) *operation {
		return w.newGroupCreate(chooseOne(w, owners...), chooseOne(w, groups...))
	}, "group create")
	registerAction("group delete", 1, func(w *world) *operation {
		group := w.prepareGroup()
		return w.newGroupDelete(w.chooseActor(group), group)
	}, "group delete")
	registerAction("group add", 3, func(w *world) *operation {
		group := w.prepareGroup()
		user := w.chooseActor(group)
		return w.newGroupAdd(user, group, chooseOne(w, getOtherOwner(user), users[2], users[3]))
	}, "group add")
	registerAction("group remove", 2, func(w *world) *operation {
		group := w.prepareGroup()
		member := chooseOne(w, users[2:]...)
		if w.state[newPathFact(kindGrant, group, member)] == "" {
			w.runOperation(w.newGroupAdd(w.getOwner(group), group, member), "")
		}
		return w.newGroupRemove(w.chooseActor(group), group, member)
	}, "group remove")
	registerAction("grant to a group", 3, func(w *world) *operation {
		group, name, role := w.prepareGroup(), w.chooseProject(), chooseOne(w, "reader", "manager")
		if w.drawChance(30) {
			name, role = w.chooseCollection(), "reader"
		}
		return w.newGrant(w.chooseActor(name), name, group, role)
	})
	registerAction("grant a collection", 2, func(w *world) *operation {
		collection := w.chooseCollection()
		return w.newGrant(w.chooseActor(collection), collection, chooseOne(w, users[2:]...), chooseOne(w, "reader", "manager"))
	})
	registerAction("protect as a manager", 2, func(w *world) *operation {
		collection, user := w.chooseCollection(), chooseOne(w, users[2:]...)
		if w.state[newPathFact(kindGrant, collection, user)] == "" {
			w.runOperation(w.newGrant(w.getOwner(collection), collection, user, "manager"), "")
		}
		w.editTreeRandomly(collection)
		o := w.newProtect(user, collection, "")
		o.buildOpposite, o.buildLaterRun = nil, nil // A revocation does not cancel a protect that the agent has begun.
		return o
	})
	registerAction("transfer a group", 1, func(w *world) *operation {
		group := w.prepareGroup()
		return w.newTransfer(w.chooseActor(group), group)
	})
}

// prepareGroup returns a group, which it tries to create if it is absent.
func (w *world) prepareGroup() string {
	group := chooseOne(w, groups...)
	if w.state[newFact(kindOwner, group)] == "" {
		w.runOperation(w.newGroupCreate(chooseOne(w, owners...), group), "")
	}
	return group
}

func (s state) requireVersion4() verdict {
	if s.hasVersion4() {
		return mustSucceed
	}
	return mustFail
}

func (s state) requireMember(user, group string) verdict {
	return min(s.requireValue(newFact(kindOwner, group), user), s.requireValue(newPathFact(kindGrant, group, user), "reader", "manager"))
}

// requireGroupRole returns mustSucceed if a group of user has one of roles on name.
func (s state) requireGroupRole(user, name string, roles ...string) verdict {
	result := mustFail
	for _, group := range groups {
		result = min(result, max(s.requireMember(user, group), s.requireValue(newPathFact(kindGrant, name, group), roles...)))
	}
	return result
}

// newGroupOperation also names what is granted to group, so that the access to that is probed.
func (w *world) newGroupOperation(user, command, group string, arguments ...string) *operation {
	affected := []string{group}
	for _, grant := range w.state.listFacts(kindGrant) {
		if grant.path == group {
			affected = append(affected, grant.name)
		}
	}
	return w.newUserOperation(user, affected, append([]string{"group", command, strings.TrimPrefix(group, "group:")}, arguments...)...)
}

func (w *world) newGroupCreate(user, group string) *operation {
	o := w.newGroupOperation(user, "create", group)
	o.apply = func(s state) verdict {
		owner := newFact(kindOwner, group)
		result := max(s.requireVersion4(), s.requireActive(user), s.requireValue(owner, "", user))
		s[owner] = user
		return result
	}
	o.buildOpposite = func() *operation { return w.newGroupDelete(user, group) }
	return o
}

func (w *world) newGroupDelete(user, group string) *operation {
	o, deletion := w.newGroupOperation(user, "delete", group), fmt.Sprint(w.allocateID())
	o.apply = func(s state) verdict {
		result := s.requireOwner(user, group)
		maps.DeleteFunc(s, func(key fact, _ string) bool {
			return key.name == group && key.kind != kindTransferred || key.kind == kindGrant && key.path == group
		})
		s[newFact(kindDeletion, group)] = deletion
		return result
	}
	o.buildOpposite = func() *operation { return w.newGroupCreate(user, group) }
	return o
}

func (w *world) newGroupAdd(user, group, member string) *operation {
	role := chooseOne(w, "reader", "reader", "manager")
	o := w.newGroupOperation(user, "add", group, member, "--role", strings.Replace(role, "reader", "member", 1))
	o.apply = w.newGrant(user, group, member, role).apply
	o.buildOpposite = func() *operation { return w.newGroupRemove(user, group, member) }
	return o
}

func (w *world) newGroupRemove(user, group, member string) *operation {
	o := w.newGroupOperation(user, "remove", group, member)
	o.apply = w.newRevoke(user, group, member).apply
	o.buildOpposite = func() *operation { return w.newGroupAdd(user, group, member) }
	return o
}

func (w *world) observeGrants(observed observation, profile, name string) {
	observed.addScope(kindGrant, name)
	observed.addScope(kindSnapshotGrant, name)
	type listedGrant struct {
		User, Role    string
		WithSnapshots bool `json:"with_snapshots"`
	}
	for _, grant := range queryLines[listedGrant](w, profile, "grant", name, "--list") {
		observed.addValue(newPathFact(kindSnapshotGrant, name, grant.User), formatFlag(grant.WithSnapshots))
		observed.addValue(newPathFact(kindGrant, name, grant.User), grant.Role)
	}
}

func (w *world) observeGroups(observed observation, user string) {
	for _, listed := range queryLines[struct{ Name, Owner string }](w, w.getProfile(user), "group", "list") {
		if group := "group:" + listed.Name; listed.Owner == user {
			observed.addValue(newFact(kindOwner, group), user)
			w.observeGrants(observed, w.getProfile(user), group)
		}
	}
}

// revertDeletions follows revertState. A restore may revive a name that was deleted since backup, with the owner of
// any transfer before that.
func (s state) revertDeletions(current, backup state) {
	for _, name := range slices.Concat(groups, projects) {
		if deletion := newFact(kindDeletion, name); current[deletion] != backup[deletion] || backup[deletion] == unknown {
			if backup[newFact(kindOwner, name)] != "" {
				s[newFact(kindOwner, name)] = unknown
			}
			for _, owner := range owners {
				if grant := newPathFact(kindGrant, name, owner); s[grant] != "" {
					s[grant] = unknown
				}
			}
		}
	}
}
