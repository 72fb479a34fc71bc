package grants

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

type grant struct{ Role, Expires string }

// requireGrant runs grant as grantor, and requires that it prints and stores expected.
func (s *study) requireGrant(expected grant, grantor, grantee string, flags ...string) {
	s.t.Helper()
	result := s.RunAsUser(s.t, grantor,
		append([]string{"grant", s.project, sim.GetUser(grantee), "--json"}, flags...)...)
	require.Equal(s.t, []grant{expected}, simtest.DecodeLines[grant](s.t, result))
	shown := simtest.DecodeLines[struct{ Grants []grant }](s.t,
		s.RunAsUser(s.t, grantor, "project", "show", s.project, "--json"))
	require.Contains(s.t, shown[0].Grants, expected)
}

const expiry = "2200-01-01T00:00:00Z"

func changeGrants(s *study) {
	s.requireGrant(grant{"reader", expiry}, owner, second, "--expires", "Wed, 01 Jan 2200 01:00:00 +0100")
	s.requireGrant(grant{"manager", expiry}, owner, second, "--role", "manager")
	s.requireGrant(grant{"manager", expiry}, owner, second)
	s.RequireExit(s.t, 3, s.GetUserProfile(second), "grant", s.project, sim.GetUser(third), "--role", "manager")
	s.requireGrant(grant{"manager", expiry}, second, third, "--role", "manager", "--expires", expiry)
	s.RequireExit(s.t, 3, s.GetUserProfile(second), "grant", s.project, sim.GetUser(third), "--expires", "never")
	s.requireGrant(grant{"manager", ""}, owner, third, "--expires", "never")
	s.requireGrant(grant{"reader", expiry}, owner, second, "--role", "reader")
}

func checkGrantChanges(s *study) {
	changeGrants(s)
	var expiries []string
	for _, record := range s.readAudit(s.project) {
		if record.Action == "grant" {
			expiries = append(expiries, record.Expires)
		}
	}
	require.Equal(s.t, []string{expiry, expiry, expiry, expiry, "", expiry}, expiries)
}

func checkRevocationOfNamesake(s *study) {
	s.runAsOwner("grant", s.project, sim.GetUser(second))
	result := s.RequireExit(s.t, 3, s.GetUserProfile(owner), "revoke", s.project, sim.GetUser(third))
	require.Empty(s.t, result.Stdout)
	require.Contains(s.t, string(result.Stderr), sim.GetUser(second)+" (reader) still has a grant")
	for range 2 {
		s.runAsOwner("revoke", s.project, sim.GetUser(second))
	}
}

func openClient(t *testing.T, profile string) *client.Client {
	user, err := client.Open(profile, client.Options{Timeout: simtest.Timeout})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, user.Close()) })
	return user
}

func checkGrantsDuringRevocations(s *study) {
	s.publishFiles("added", "removed")
	s.runAsOwner("project", "add", s.project, s.collection+":")
	s.runAsOwner("grant", s.project, sim.GetUser(third))
	user := openClient(s.t, s.GetUserProfile(owner))
	ctx, cancel := context.WithCancel(s.t.Context())
	var revokers errgroup.Group
	for range 4 {
		revokers.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				if err = user.RevokeGrant(s.t.Context(), s.project, sim.GetUser(third)); err == nil {
					_, err = user.RemoveFiles(s.t.Context(), s.project, []string{s.collection + "/removed"},
						client.ItemOptions{})
				}
			}
			return err
		})
	}
	for range 10 {
		assert.NoError(s.t, user.AddGrant(ctx, s.project, client.Grant{User: sim.GetUser(second)}))
		_, err := user.AddFiles(ctx, s.project, []client.Target{{Name: s.collection, Path: "added"}},
			client.ItemOptions{})
		assert.NoError(s.t, err)
	}
	cancel()
	require.NoError(s.t, revokers.Wait())
}
