package system

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
)

// agentStartDelay lets an agent connect to its gateway.
const agentStartDelay = 3 * time.Second

func init() {
	registerAction("user disable", 1, func(w *world) *operation { return w.newUserDisable(chooseOne(w, users[:3]...)) }, "user disable", "user enable")
	registerAction("user enable", 0, buildUserEnable)
	registerAction("user revoke-credentials", 1, func(w *world) *operation {
		return w.newCredentialRevocation(chooseOne(w, users[:3]...))
	}, "user revoke-credentials", "user add", "login", "agent enroll", "agent use")
}

func (w *world) newUserChange(user, command string, flags ...string) *operation {
	name, site, _ := strings.Cut(user, "@")
	return w.newAdminOperation(site, append([]string{"user", command, name}, flags...)...)
}

func (w *world) newUserDisable(user string) *operation {
	o := w.newUserChange(user, "disable")
	o.apply = func(s state) verdict {
		s[newFact(kindDisabled, user)], s[newPathFact(kindFormer, user, kindDisabled)] = isSet, isSet
		return mustSucceed
	}
	o.buildOpposite = func() *operation { return w.newUserEnable(user) }
	return o
}

func buildUserEnable(w *world) *operation {
	if user := chooseOne(w, w.state.listFacts(kindDisabled)...).name; user != "" {
		return w.newUserEnable(user)
	}
	return nil
}

func (w *world) newUserEnable(user string) *operation {
	keepsCredentials := w.drawChance(60)
	o := w.newUserChange(user, "enable", fmt.Sprint("--keep-credentials=", keepsCredentials))
	o.apply = func(s state) verdict {
		if !keepsCredentials && s[newFact(kindDisabled, user)] == isSet {
			s[newFact(kindRevoked, user)] = isSet
		}
		delete(s, newFact(kindDisabled, user))
		return mustSucceed
	}
	o.buildOpposite = func() *operation { return w.newUserDisable(user) }
	return o
}

func (w *world) newCredentialRevocation(user string) *operation {
	o := w.newUserChange(user, "revoke-credentials")
	o.apply = func(s state) verdict {
		s[newFact(kindRevoked, user)] = isSet
		return mustSucceed
	}
	return o
}

// saveToken writes the token that a command has printed to a new file.
func (w *world) saveToken(result sim.CommandResult) (path string) {
	path = w.allocatePath("token")
	require.NoError(w.t, os.WriteFile(path, []byte(simtest.DecodeLines[struct{ Token string }](w.t, result)[0].Token), 0o600))
	return path
}

// copyProfile returns a copy of a profile of site.
func (w *world) copyProfile(site, profile string) string {
	duplicate := w.allocatePath(site + "-copy")
	require.NoError(w.t, sim.Disk{Path: profile}.SaveImage(duplicate))
	return duplicate
}

// renewRevokedUsers gives new credentials to each enabled user who needs them, and reports whether there was one.
func (w *world) renewRevokedUsers() (hasRenewed bool) {
	for _, user := range users {
		if w.state[newFact(kindRevoked, user)] == isSet && w.state[newFact(kindDisabled, user)] == "" {
			w.renewCredentials(user)
			delete(w.state, newFact(kindRevoked, user))
			hasRenewed = true
		}
	}
	return hasRenewed
}

func (w *world) renewCredentials(user string) {
	addition, site, profile := w.newUserChange(user, "add", "--existing"), getSite(user), w.getProfile(user)
	w.revokedProfiles, w.renewalIDs[user] = append(w.revokedProfiles, w.copyProfile(site, profile)), w.allocateID()
	w.repeatUntilSuccess(profile, "login", "--replace", "--token-file", w.saveToken(w.repeatUntilSuccess(addition.profile, addition.arguments...)))
	if !slices.Contains(owners, user) {
		return
	}
	w.killTarget(site + "-agent")
	agent, err := config.LoadNode(w.getConfigPath(site, "agent"))
	require.NoError(w.t, err)
	arguments := []string{"agent", "enroll", "--publish-root", w.PublishRoot, "--config", agent.Path, "--metrics-address", agent.MetricsAddress}
	for _, directory := range agent.StateDirectories {
		arguments = append(arguments, "--state-dir", directory)
	}
	w.repeatUntilSuccess(profile, arguments...)
	w.startTarget(site + "-agent")
	time.Sleep(agentStartDelay)
	w.repeatUntilSuccess(profile, "agent", "use", agent.GetPrincipal().Name)
}
