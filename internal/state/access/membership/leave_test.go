package membership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func (f *approvalFixture) requestLeave(site string) {
	leave := &pb.MembershipCommand_LeaveSite{LeaveSite: &pb.SiteRequest{Site: site}}
	require.Zero(f.t, f.applyCommand(site, &pb.MembershipCommand{Command: leave}))
}

func (f *approvalFixture) completeLeave(site string, checkedVersion uint64) errcode.Code {
	completion := &pb.MembershipCommand_CompleteLeave{CompleteLeave: &pb.SiteRequest{Site: site}}
	return f.applyCommand("b", &pb.MembershipCommand{Command: completion, CheckedRegistryVersion: checkedVersion})
}

func TestResumeCancelsALeaveAndKeepsALaterWindow(t *testing.T) {
	f := newApprovalFixture(t)
	f.entry.Version = version.V3
	require.Zero(t, f.applyCommand("g", &pb.MembershipCommand{Command: &pb.MembershipCommand_BookAbsence{
		BookAbsence: &pb.BookAbsenceRequest{Site: "g", StartNs: hourNanos, DurationNs: hourNanos},
	}}))
	f.requestLeave("g")
	require.Zero(t, f.resumeSite("g"))
	require.Equal(t, up, f.getSite("g").State)
	require.Equal(t, hourNanos, f.getSite("g").AwayStartNs)
	require.Zero(t, f.resumeSite("g"))
	require.Zero(t, f.getSite("g").AwayStartNs)
}

func TestResumeCancelsALeaveDuringAWindow(t *testing.T) {
	f := newApprovalFixture(t)
	f.entry.Version = version.V3
	require.Zero(t, f.applyCommand("g", &pb.MembershipCommand{Command: &pb.MembershipCommand_BookAbsence{
		BookAbsence: &pb.BookAbsenceRequest{Site: "g", DurationNs: hourNanos},
	}}))
	f.requestLeave("g")
	require.Zero(t, f.resumeSite("g"))
	require.Equal(t, up, f.getSite("g").State)
}

func TestLostSiteThatLeavesCanReturnUntilItsLeaveIsComplete(t *testing.T) {
	f := newApprovalFixture(t)
	f.entry.Version = version.V3
	setState := func(state pb.SiteState) {
		site := f.getSite("g")
		require.Zero(t, f.applyCommand("a", &pb.MembershipCommand{Command: &pb.MembershipCommand_SetSiteState{
			SetSiteState: &pb.SetSiteStateCommand{
				Site: "g", ExpectedState: site.State, ExpectedSinceNs: site.StateSinceNs, State: state,
			},
		}}))
	}
	setState(unreachable)
	setState(lost)
	f.requestLeave("g")
	checkedVersion := f.entry.Index
	setState(up)
	require.Equal(t, draining, f.getSite("g").State)
	require.Equal(t, errcode.Conflict, f.completeLeave("g", checkedVersion))
	require.Zero(t, f.completeLeave("g", checkedVersion+1))
}

func TestVoterIsNotExpelled(t *testing.T) {
	f := newApprovalFixture(t)
	f.entry.Version = version.V3
	require.Zero(t, f.approveRequest("a-expel", "b", "c", "d"))
	require.Equal(t, errcode.Conflict, f.completeLeave("a", 0))
}

func TestBookingDoesNotDropAnotherWindow(t *testing.T) {
	f := newApprovalFixture(t)
	f.entry.Version = version.V3
	bookAbsence := func(startHour, hourCount int64) errcode.Code {
		return f.applyCommand("g", &pb.MembershipCommand{Command: &pb.MembershipCommand_BookAbsence{
			BookAbsence: &pb.BookAbsenceRequest{Site: "g", StartNs: startHour * hourNanos, DurationNs: hourCount * hourNanos},
		}})
	}
	require.Zero(t, bookAbsence(0, 48))
	require.Equal(t, errcode.Conflict, bookAbsence(720, 4))
	require.Equal(t, errcode.Conflict, bookAbsence(24, 48))
	require.Zero(t, bookAbsence(0, 72))
	require.Zero(t, f.resumeSite("g"))
	require.Zero(t, bookAbsence(720, 4))
	require.Equal(t, errcode.Conflict, bookAbsence(0, 1))
	require.Zero(t, bookAbsence(721, 4))
}

func TestLeaveOfASiteThatWasDeclaredLostIsCancelledUntilItIsComplete(t *testing.T) {
	for _, leavesFirst := range []bool{false, true} {
		f := newApprovalFixture(t)
		f.entry.Version = version.V3
		site := f.getSite("g")
		require.Zero(t, f.applyCommand("a", &pb.MembershipCommand{Command: &pb.MembershipCommand_SetSiteState{
			SetSiteState: &pb.SetSiteStateCommand{
				Site: "g", ExpectedState: site.State, ExpectedSinceNs: site.StateSinceNs, State: unreachable,
			},
		}}))
		declareLostAndLeave := func() {
			if leavesFirst {
				f.requestLeave("g")
			}
			declaration := &pb.MembershipCommand_DeclareSiteLost{DeclareSiteLost: &pb.SiteRequest{Site: "g"}}
			require.Zero(t, f.applyCommand("a", &pb.MembershipCommand{Command: declaration}))
			if !leavesFirst {
				f.requestLeave("g")
			}
		}
		declareLostAndLeave()
		require.Zero(t, f.resumeSite("g"))
		require.False(t, f.getSite("g").Leaving)

		declareLostAndLeave()
		require.Zero(t, f.completeLeave("g", 0))
		declareLostAndLeave()
		require.Equal(t, errcode.Denied, f.resumeSite("g"))
	}
}

func TestOnlyATopologyChangeInvalidatesACheckedDeparture(t *testing.T) {
	f := newApprovalFixture(t)
	f.entry.Version = version.V3
	require.Zero(t, f.approveRequest("f-expel", "a", "b", "c"))
	require.Zero(t, f.approveRequest("g-expel", "a", "b", "c"))
	changeOwnSite := func() {
		require.Zero(t, f.applyCommand("g", &pb.MembershipCommand{Command: &pb.MembershipCommand_UpdateSite{
			UpdateSite: &pb.UpdateSiteRequest{Site: "g", PledgeBytes: new(f.entry.Index << 30)},
		}}))
		f.revokeCredentials("g", "admin")
		f.requestLeave("g")
	}
	voters := &pb.SetVotersCommand{ExpectedVersion: f.entry.Index, Voters: []string{"a", "b", "c"}}
	changeOwnSite()
	require.Zero(t, f.applyCommand("a", &pb.MembershipCommand{Command: &pb.MembershipCommand_SetVoters{SetVoters: voters}}))
	checkedVersion := f.entry.Index
	changeOwnSite()
	require.Zero(t, f.completeLeave("g", checkedVersion))
	require.Equal(t, errcode.Conflict, f.completeLeave("f", checkedVersion))
}

func TestGatewayChangeNeedsTheCheckedRegistry(t *testing.T) {
	f := newApprovalFixture(t)
	f.entry.Version = version.V5
	setGateway := func(site string, checkedVersion uint64) errcode.Code {
		return f.applyCommand(site, &pb.MembershipCommand{CheckedRegistryVersion: checkedVersion, Command: &pb.MembershipCommand_UpdateSite{
			UpdateSite: &pb.UpdateSiteRequest{Site: site, GatewayAddresses: []string{site + ".example:7501"}},
		}})
	}
	require.Zero(t, setGateway("a", 0))
	checkedVersion := f.entry.Index
	require.Zero(t, setGateway("b", checkedVersion))
	require.Equal(t, errcode.Unavailable, setGateway("c", checkedVersion))
}
