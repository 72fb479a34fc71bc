package membership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func (f *approvalFixture) bookHour(site string, unrepairedSites ...string) errcode.Code {
	booking := &pb.MembershipCommand_BookAbsence{BookAbsence: &pb.BookAbsenceRequest{Site: site, DurationNs: hourNanos}}
	return f.applyCommand(site, &pb.MembershipCommand{Command: booking, UnrepairedSites: unrepairedSites})
}

func TestAbsentSiteCanBeDeclaredLostOnlyIfItIsSilent(t *testing.T) {
	f := newApprovalFixture(t)
	f.entry.Version = version.V3
	require.Zero(t, f.bookHour("g"))
	declaration := &pb.MembershipCommand_DeclareSiteLost{DeclareSiteLost: &pb.SiteRequest{Site: "g"}}
	require.Equal(t, errcode.Conflict, f.applyCommand("a", &pb.MembershipCommand{Command: declaration}))
	require.Zero(t, f.applyCommand("a", &pb.MembershipCommand{Command: declaration, IsSiteSilent: true}))
	require.Equal(t, pb.SiteState_SITE_STATE_LOST, f.getSite("g").State)
	require.Zero(t, f.getSite("g").AwayEndNs)
}

func TestUnrepairedSitesCountAsAbsent(t *testing.T) {
	f := newApprovalFixture(t)
	f.entry.Version = version.V3
	require.Equal(t, errcode.Conflict, f.bookHour("g", "e", "f"))
	require.Zero(t, f.bookHour("g", "f", "g"))
	require.Equal(t, errcode.Conflict, f.bookHour("e", "f"))
}
