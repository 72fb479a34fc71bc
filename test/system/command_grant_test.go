package system

import "slices"

func init() {
	registerAction("grant", 5, func(w *world) *operation {
		project := w.chooseProject()
		grantee, role := chooseOne(w, users[2:]...), "reader"
		if w.drawChance(50) {
			grantee, role = getOtherOwner(w.getOwner(project)), chooseOne(w, "manager", "manager", "reader")
		}
		return w.newGrant(w.chooseActor(project), project, grantee, role)
	}, "grant")
	registerAction("revoke", 3, func(w *world) *operation {
		grant := chooseOne(w, w.state.listFacts(kindGrant)...)
		if grant.path == "" {
			return nil
		}
		return w.newRevoke(w.chooseActor(grant.name), grant.name, grant.path)
	}, "revoke")
}

// getOwner returns one of owners also if the owner of name is unknown.
func (s state) getOwner(name string) string {
	return owners[max(0, slices.Index(owners, s[newFact(kindOwner, name)]))]
}

func (w *world) getOwner(name string) string { return w.state.getOwner(name) }

func getOtherOwner(owner string) string { return owners[(slices.Index(owners, owner)+1)%len(owners)] }

// chooseActor returns the owner of name, and sometimes a user who may lack the right.
func (w *world) chooseActor(name string) string {
	if w.drawChance(8) && w.focus == "" {
		return getOtherOwner(w.getOwner(name))
	}
	return w.getOwner(name)
}

func (s state) requireActive(user string) verdict {
	if slices.Contains(groups, user) {
		return mustSucceed
	}
	return max(s.requireValue(newFact(kindDisabled, user), ""), s.requireValue(newFact(kindRevoked, user), ""),
		s.requireValue(newFact(kindExpelled, getSite(user)), ""))
}

func (s state) requireOwner(user, name string) verdict {
	return max(s.requireActive(user), s.requireValue(newFact(kindOwner, name), user))
}

// requireRole accepts the owner too.
func (s state) requireRole(user, name string, roles ...string) verdict {
	isGranted := min(s.requireValue(newPathFact(kindGrant, name, user), roles...), s.requireGroupRole(user, name, roles...))
	return min(s.requireOwner(user, name), max(s.requireActive(user), isGranted))
}

func (w *world) newGrant(user, project, grantee, role string) *operation {
	o := w.newUserOperation(user, []string{project}, "grant", project, grantee, "--role", role)
	o.apply = func(s state) verdict {
		result := max(s.requireRole(user, project, "manager"), min(mayFail, s.requireActive(grantee)), mayFailIf(user == grantee))
		if slices.Contains(groups, grantee) || slices.Contains(collections, project) {
			result = max(result, s.requireVersion4(), s.requireOwner(user, project))
		}
		if slices.Contains(groups, grantee) {
			result = max(result, s.requireValue(newFact(kindOwner, grantee), owners...))
		}
		// A demotion takes effect, and fails while a group keeps the role.
		result = max(result, mayFailIf(s.requireGroupRole(grantee, project, "manager") != mustFail || s.requireValue(newFact(kindOwner, project), grantee) != mustFail))
		s[newPathFact(kindGrant, project, grantee)] = role
		return result
	}
	o.buildOpposite = func() *operation { return w.newRevoke(user, project, grantee) }
	return o
}

func (w *world) newRevoke(user, project, grantee string) *operation {
	o := w.newUserOperation(user, []string{project}, "revoke", project, grantee)
	o.apply = func(s state) verdict {
		grant := newPathFact(kindGrant, project, grantee)
		result := max(s.requireRole(user, project, "manager"), mayFailIf(user == grantee || s[grant] == "" || s[grant] == unknown))
		if slices.Contains(groups, project) && user == grantee {
			result = mayFail // A member may leave.
		}
		// The revocation takes effect, and fails while a group gives access.
		result = max(result, mayFailIf(s.requireGroupRole(grantee, project, "reader", "manager") != mustFail))
		delete(s, grant)
		return result
	}
	o.buildOpposite = func() *operation { return w.newGrant(user, project, grantee, "reader") }
	return o
}
