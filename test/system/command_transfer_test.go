package system

// approvingSites are a key threshold of sites, which no action removes.
var approvingSites = []string{"site01", "site02", "site03"}

func init() {
	registerAction("transfer", 2, func(w *world) *operation {
		name := chooseOne(w, w.chooseProject(), w.chooseCollection())
		if owner := w.state[newFact(kindOwner, name)]; w.state[newFact(kindDisabled, owner)] == isSet {
			return w.newApprovedTransfer(owner, name)
		}
		return w.newTransfer(w.chooseActor(name), name)
	}, "transfer")
}

func (s state) changeOwner(name, newOwner string) {
	s[newFact(kindOwner, name)], s[newFact(kindTransferred, name)] = newOwner, isSet
	delete(s, newPathFact(kindGrant, name, newOwner))
	delete(s, newFact(kindOriginalOwner, name))
}

func (w *world) newTransfer(user, name string) *operation {
	newOwner := getOtherOwner(user)
	o := w.newUserOperation(user, []string{name}, "transfer", name, newOwner)
	o.apply = func(s state) verdict {
		if s[newFact(kindOwner, name)] == newOwner {
			return mayFail // The previous owner may repeat the command.
		}
		result := max(s.requireOwner(user, name), s.requireValue(newFact(kindDisabled, newOwner), ""))
		s.changeOwner(name, newOwner)
		return result
	}
	o.buildOpposite = func() *operation { return w.newTransfer(newOwner, name) }
	return o
}

// newApprovedTransfer returns the last approval of the transfer of a disabled owner's name.
func (w *world) newApprovedTransfer(owner, name string) *operation {
	newOwner := getOtherOwner(owner)
	o := w.newAdminOperation(approvingSites[0], "transfer", name, newOwner)
	o.names = []string{name}
	for _, site := range approvingSites[1:] {
		// The approvals of an earlier step may still count.
		if w.runRecorded(w.t.Context(), w.GetAdminProfile(site), o.arguments...).ExitCode == 0 {
			w.state.changeOwner(name, newOwner)
			return nil
		}
	}
	o.apply = func(s state) verdict {
		s.changeOwner(name, newOwner)
		return max(s.requireValue(newFact(kindDisabled, owner), isSet), s.requireValue(newFact(kindDisabled, newOwner), ""))
	}
	return o
}
