package membership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
)

// approvalFixture has the sites a to g, so a change needs 3 approvals.
type approvalFixture struct {
	t     *testing.T
	state *kv.Memory
	entry kv.LogEntry
}

func newApprovalFixture(t *testing.T) *approvalFixture {
	f := &approvalFixture{t, kv.NewMemory(), kv.LogEntry{Index: 100, TimeNanos: 100, Version: version.V2}}
	var sites []*pb.Site
	for _, name := range "abcdefg" {
		sites = append(sites, &pb.Site{Name: string(name)})
	}
	membershiptest.NewBuilder(t, f.state).CreateFederation(1, sites...)
	return f
}

func (f *approvalFixture) applyCommand(actorSite string, command *pb.MembershipCommand) errcode.Code {
	f.entry.Index++
	command.ActorSite, command.DeclaredVersion = actorSite, f.entry.Version
	_, err := membership.Apply(f.state, f.entry, command)
	return errcode.Get(err)
}

func (f *approvalFixture) approveRequest(requestID string, approvers ...string) (code errcode.Code) {
	for _, approver := range approvers {
		require.Zero(f.t, code)
		approval := &pb.MembershipCommand_ApproveSite{ApproveSite: &pb.ApproveSiteRequest{RequestId: requestID}}
		code = f.applyCommand(approver, &pb.MembershipCommand{Command: approval})
	}
	return code
}

func (f *approvalFixture) resumeSite(site string) errcode.Code {
	resumption := &pb.MembershipCommand_ResumeSite{ResumeSite: &pb.SiteRequest{Site: site}}
	return f.applyCommand(site, &pb.MembershipCommand{Command: resumption})
}

func (f *approvalFixture) leaveSite(site string) {
	request := &pb.SiteRequest{Site: site}
	leave := &pb.MembershipCommand_LeaveSite{LeaveSite: request}
	require.Zero(f.t, f.applyCommand(site, &pb.MembershipCommand{Command: leave}))
	completion := &pb.MembershipCommand_CompleteLeave{CompleteLeave: request}
	require.Zero(f.t, f.applyCommand("a", &pb.MembershipCommand{Command: completion}))
}

func (f *approvalFixture) getSite(name string) *pb.Site {
	registry, err := membership.GetRegistry(f.state)
	require.NoError(f.t, err)
	return membership.FindSite(registry, name)
}

func TestApprovalsOfAReturnExpireAndWorkOnce(t *testing.T) {
	f := newApprovalFixture(t)
	require.Equal(t, errcode.Conflict, f.approveRequest("g-return", "a"))
	f.leaveSite("g")
	require.Zero(t, f.approveRequest("g-return", "a"))
	f.entry.TimeNanos += int64(membership.ApprovalLifetime)
	require.Zero(t, f.approveRequest("g-return", "b", "c", "c"))
	require.Equal(t, errcode.Denied, f.resumeSite("g"))
	require.Zero(t, f.approveRequest("g-return", "a"))
	require.Zero(t, f.resumeSite("g"))
	f.leaveSite("g")
	require.Equal(t, errcode.Denied, f.resumeSite("g"))

	f.entry.Version = version.V1
	require.Equal(t, errcode.NotFound, f.approveRequest("g-expel", "a"))
	require.Zero(t, f.resumeSite("g"))
}

func TestApprovalOfAnExpelledSiteDoesNotCount(t *testing.T) {
	f := newApprovalFixture(t)
	require.Equal(t, errcode.Invalid, f.approveRequest("g-expel", "g"))
	require.Zero(t, f.approveRequest("f-expel", "g", "a"))
	require.Zero(t, f.approveRequest("g-expel", "a", "b", "c"))
	require.Zero(t, f.approveRequest("f-expel", "b"))
	require.Zero(t, f.getSite("f").ExpulsionIndex)
	require.Equal(t, errcode.Denied, f.resumeSite("g"))
	f.leaveSite("g")
	require.True(t, f.getSite("g").Expelled)
	require.Equal(t, errcode.Denied, f.resumeSite("g"))
	require.Equal(t, errcode.Denied, errcode.Get(membership.PrepareRestore(f.state, f.entry, "g")))
}

func TestApprovalsOfDifferentAuthoritiesDoNotAddUp(t *testing.T) {
	f := newApprovalFixture(t)
	formatID := func(certificate string) string {
		change := membership.Change{Site: "g", Kind: membership.ChangeAuthority, Certificate: []byte(certificate)}
		return change.FormatRequestID()
	}
	require.Zero(t, f.approveRequest("f-expel", "g", "a"))
	require.Zero(t, f.approveRequest(formatID("first"), "a", "b"))
	require.Zero(t, f.approveRequest(formatID("second"), "c", "d"))
	require.Equal(t, "certificate", string(f.getSite("g").CaCertificate))
	require.Zero(t, f.approveRequest(formatID("second"), "e"))
	require.Zero(t, f.approveRequest(formatID("first"), "c"))
	require.Equal(t, "second", string(f.getSite("g").CaCertificate))
	require.Zero(t, f.approveRequest("f-expel", "b"))
	require.Zero(t, f.getSite("f").ExpulsionIndex, "an approval under the old authority has counted")
}

func FuzzParseChange(f *testing.F) {
	for _, seed := range []string{"", "a-b-expel", "return", "a-authority.AAAA", "a-authority.!", "a-0123abcd"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, requestID string) {
		if change, isChange := membership.ParseChange(requestID); isChange {
			reparsed, isChange := membership.ParseChange(change.FormatRequestID())
			require.True(t, isChange)
			require.Equal(t, change.FormatRequestID(), reparsed.FormatRequestID())
		}
	})
}
