package system

import (
	"fmt"
	"slices"
	"time"
)

func init() {
	registerAction("transfer within a site", 2, buildHandover)
}

// buildHandover has one administrator transfer a name to a new user of the owner's site. That user then returns it,
// so that the model needs no further owner.
func buildHandover(w *world) *operation {
	name := chooseOne(w, w.chooseProject(), w.chooseCollection())
	owner := w.getOwner(name)
	if w.state[newFact(kindOwner, name)] != owner {
		return nil
	}
	site := getSite(owner)
	deputy, deputyProfile := fmt.Sprint("deputy", w.allocateID(), "@", site), w.allocatePath(site+"-deputy")
	addition := w.newUserChange(deputy, "add")
	w.repeatUntilSuccess(deputyProfile, "login", "--token-file", w.saveToken(w.repeatUntilSuccess(addition.profile, addition.arguments...)))
	if w.drawChance(85) {
		w.runOperation(w.newUserDisable(owner), "")
	}
	o := w.newAdminOperation(site, "transfer", name, deputy)
	o.names = []string{name}
	o.apply = func(s state) verdict {
		s[newFact(kindTransferred, name)] = isSet
		delete(s, newFact(kindOriginalOwner, name))
		return max(s.requireVersion4(), s.requireValue(newFact(kindDisabled, owner), isSet))
	}
	o.buildOpposite = func() *operation { return w.newUserEnable(owner) }
	if w.state[newFact(kindDisabled, owner)] == "" {
		o.buildOpposite = func() *operation { return w.newCredentialRevocation(users[2]) }
	}
	o.finish = func() {
		type listedName struct{ Name, Owner string }
		time.Sleep(replicationDelay)
		isTransferred := slices.Contains(queryLines[listedName](w, deputyProfile, "ls"), listedName{name, deputy})
		w.requireThat(isTransferred || o.result.ExitCode != 0, "%s does not own %s", deputy, name)
		if !isTransferred {
			return
		}
		w.requireThat(w.state[newFact(kindDisabled, owner)] != "", "one administrator has transferred %s of the enabled user %s", name, owner)
		if enable, disable := w.newUserChange(owner, "enable", "--keep-credentials"), w.newUserDisable(owner); w.isUserDisabled(owner) {
			w.repeatUntilSuccess(enable.profile, enable.arguments...)
			defer w.repeatUntilSuccess(disable.profile, disable.arguments...)
		}
		w.repeatUntilSuccess(deputyProfile, "transfer", name, owner)
	}
	return o
}
