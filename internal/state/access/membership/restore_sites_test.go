package membership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// restoreBackup replaces the state with backup, restored at site with the present registry as the only witness.
func (m *machine) restoreBackup(backup *kv.Memory, site string) error {
	restored := backup.Clone()
	m.entry.Index += 1 << 40
	mergeSurvivors(m.t, restored, m.entry.Index, membership.Survivor{Registry: m.getRegistry()})
	if err := membership.PrepareRestore(restored, m.entry, site); err != nil {
		return err
	}
	m.state = restored
	return nil
}

func TestRestoreKeepsPlansOfSitesAndTheirEnd(t *testing.T) {
	m := newMachine(t, 9)
	require.Zero(t, m.bookAbsence("site02", 0))
	require.Zero(t, m.leaveSite("site03", "site03"))
	require.Zero(t, m.setState("site04", unreachable))
	require.Zero(t, m.declareLost("site01", "site04"))
	awayEndNanos := m.getSite("site02").AwayEndNs
	requireStates := func(expected ...pb.SiteState) {
		t.Helper()
		for i, state := range expected {
			require.Equal(t, state, m.getSite(getSiteName(i+2)).State, getSiteName(i+2))
		}
	}
	for _, restorer := range []string{"site01", "site02", "site03"} {
		require.NoError(t, m.restoreBackup(m.state, restorer))
		requireStates(away, draining, lost)
		require.Equal(t, awayEndNanos, m.getSite("site02").AwayEndNs)
		require.True(t, m.getSite("site03").Leaving)
		require.True(t, m.getSite("site04").Retired)
		require.NotContains(t, m.getRegistry().Voters, "site04")
	}

	for _, site := range []string{"site02", "site03", "site04"} {
		require.Zero(t, m.resumeSite(site, site))
	}
	require.NoError(t, m.restoreBackup(m.state, "site01"))
	requireStates(up, up, unreachable)
	require.False(t, m.getSite("site04").Retired)
}

func TestRestoreDoesNotReadmitASiteThatHasLeft(t *testing.T) {
	m := newMachine(t, 7)
	before := m.state.Clone()
	require.Zero(t, m.leaveSite("site07", "site07"))
	require.Zero(t, m.completeLeave("site07"))
	after := m.state.Clone()
	for _, backup := range []*kv.Memory{before, after} {
		require.Equal(t, errcode.Denied, errcode.Get(m.restoreBackup(backup, "site07")))
	}

	// The witness follows a restore that has not learnt of the departure.
	m.state = before
	require.NoError(t, m.restoreBackup(before, "site01"))
	require.NoError(t, m.restoreBackup(after, "site01"))
	require.True(t, membership.HasLeft(m.getSite("site07")))
}

func TestEnrolmentRevokesAnAgentThatARestoreHasLost(t *testing.T) {
	m := newMachine(t, 1)
	m.entry.Version = version.V3
	m.AddUser("site01", "alice")
	enrollAgent := func(key string) principal.Principal {
		request := &pb.RegisterNodeRequest{
			Role: "agent", Name: "laptop", PublicKey: []byte(key), Owner: &pb.Subject{Name: "alice"},
		}
		command := &pb.MembershipCommand{Command: &pb.MembershipCommand_RegisterNode{RegisterNode: request}}
		require.Zero(t, m.runCommand("site01", command))
		return principal.Principal{Site: "site01", Role: principal.RoleAgent, Name: "laptop", Generation: m.entry.Index}
	}
	backup := m.state.Clone()
	lostAgent := enrollAgent("first")
	require.NoError(t, m.restoreBackup(backup, "site01"))
	newAgent := enrollAgent("second")
	require.NoError(t, membership.VerifyNotRevoked(m.state, newAgent))
	require.Equal(t, errcode.Denied, errcode.Get(membership.VerifyNotRevoked(m.state, lostAgent)))
}

func TestRestoreKeepsTheDepartureTimeOfASiteThatHasNotReturned(t *testing.T) {
	m := newMachine(t, 9)
	for _, site := range []string{"site04", "site05"} {
		require.Zero(t, m.setState(site, unreachable))
		require.Zero(t, m.declareLost("site01", site))
	}
	backup, departureNanos := m.state.Clone(), m.getSite("site04").StateSinceNs
	require.Zero(t, m.resumeSite("site05", "site05"))
	m.entry.Version, m.entry.TimeNanos = version.V5, m.entry.TimeNanos+1e12
	m.entry.Index += 1 << 40
	source, err := membership.GetRegistry(backup)
	require.NoError(t, err)
	_, err = membership.MergeSurvivors(backup, m.entry, source, []membership.Survivor{{Registry: m.getRegistry()}})
	require.NoError(t, err)
	require.NoError(t, membership.PrepareRestore(backup, m.entry, "site01"))
	m.state = backup
	require.Equal(t, departureNanos, m.getSite("site04").StateSinceNs)
	require.Equal(t, m.entry.TimeNanos, m.getSite("site05").StateSinceNs)
}
