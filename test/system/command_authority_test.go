package system

import (
	"slices"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

func init() {
	registerProcedure("site create-admin", buildAdminReplacement, "site create-admin")
	registerProcedure("site replace-authority", buildAuthorityReplacement, "site replace-authority")
}

// requireRevokedAdmin requires that profile cannot change its site.
func (w *world) requireRevokedAdmin(profile string) {
	result := w.runRecorded(w.t.Context(), profile, "user", "add", "intruder", "--timeout", "3s")
	w.requireThat(result.ExitCode != 0, "a revoked administrator has added a user")
}

func buildAdminReplacement(w *world) *operation {
	site := chooseOne(w, w.listSites()[len(approvingSites):]...)
	oldProfile := w.copyProfile(site, w.GetAdminProfile(site))
	arguments := []string{"site", "create-admin", "--config", w.getConfigPath(site, "gateway"), "--revoke-others"}
	return w.newProcedure(site, arguments, func(sim.CommandResult) {
		w.requireRevokedAdmin(oldProfile)
		queryLines[any](w, w.GetAdminProfile(site), "user", "list")
	})
}

func buildAuthorityReplacement(w *world) *operation {
	site := chooseOne(w, w.listSites()[len(approvingSites):]...)
	oldProfile := w.copyProfile(site, w.GetAdminProfile(site))
	arguments := []string{"site", "replace-authority", "--config", w.getConfigPath(site, "gateway")}
	return w.newProcedure(site, arguments, func(result sim.CommandResult) {
		w.approveRequest(w.getRequestID(result))
		w.killTarget(site)
		w.repeatUntilSuccess(w.GetAdminProfile(site), append(arguments, "--install")...)
		w.startSite(site)
		w.requireRevokedAdmin(oldProfile)
		if user := sim.GetUser(site); slices.Contains(users, user) {
			w.state[newFact(kindRevoked, user)] = isSet
		}
	})
}
