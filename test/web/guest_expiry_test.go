package web

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

func TestGuestEndsWithItsExpiryAndWithThatOfItsCreator(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(3), func(t *testing.T, f *simtest.Federation) {
		shareFiles(t, f, f.WriteFiles(t, "data", map[string][]byte{"a": {1}}))
		f.RunAsUser(t, ownerSite, "project", "tag", "study", "v1", "--allow-unprotected")
		f.RunAsUser(t, ownerSite, "group", "create", "deputies")
		f.RunAsUser(t, ownerSite, "group", "add", "deputies", sim.GetUser("site03"), "--expires", "2m")
		f.RunAsUser(t, ownerSite, "grant", "study", "group:deputies", "--role", "manager")
		expiring := simtest.DecodeLines[guestLink](t, f.RunAsUser(t, ownerSite, "guest", "create", "study", "--tag", "v1", "--expires", "1m", "--json"))[0]
		deputyGuest := createGuest(t, f, "site03", "v1")
		// These clients dial the virtual network.
		expiring.http, deputyGuest.http = openConsole(t, f, f.GetUserProfile(ownerSite)).client, openConsole(t, f, f.GetUserProfile("site03")).client
		requireStatus := func(guest guestLink, expected int) {
			t.Helper()
			for _, path := range []string{"", "/files/data/a", "/all", "/manifest", "/archive"} {
				require.Equal(t, expected, guest.getPath(t, path).status, path)
			}
		}
		requireStatus(expiring, http.StatusOK)
		time.Sleep(time.Minute + time.Second)
		requireStatus(expiring, http.StatusNotFound)
		requireStatus(deputyGuest, http.StatusOK)
		time.Sleep(time.Minute)
		requireStatus(deputyGuest, http.StatusNotFound)
		f.RunAsUser(t, ownerSite, "group", "add", "deputies", sim.GetUser("site03"))
		requireStatus(deputyGuest, http.StatusNotFound)
	})
}
