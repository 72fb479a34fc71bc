package durabilityservice

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func TestStalledAccessGroupAuthorizesNoWriteAndFailsOver(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	ctx := f.GetContext()
	f.AccessPause.Lock()
	resume := sync.OnceFunc(f.AccessPause.Unlock)
	t.Cleanup(resume)
	disable := &pb.MembershipCommand_SetUserDisabled{
		SetUserDisabled: &pb.SetUserDisabledRequest{Name: "alice", Disabled: true},
	}
	command := membership.WrapCommand(&pb.MembershipCommand{ActorSite: "site01", Command: disable})
	f.replica.ProposeAsync(ctx, consensus.Proposal{Message: command})
	require.Eventually(t, func() bool { return f.replica.GetLag(raftgroup.Access) > 0 }, time.Minute, 10*time.Millisecond)

	dialer := f.Federation.NewDialer(principal.Principal{Site: "site01", Role: principal.RoleAgent, Name: "alice-agent"})
	connection, err := dialer.GetConnection(transport.GetCoreTarget(f.Federation.GetSite("site01")), "")
	require.NoError(t, err)
	requireCodes := func(expected errcode.Code) {
		_, err := f.reserveStripe(pb.NewDurabilityClient(connection))
		require.Equal(t, expected, errcode.Get(err), err)
		_, err = pb.NewSnapshotsClient(connection).OpenStage(ctx,
			&pb.OpenStageRequest{CollectionId: f.CollectionID, RequestId: []byte("r")})
		require.Equal(t, expected, errcode.Get(err), err)
		require.NoError(t, ctx.Err(), "the core answers before the caller's deadline")
	}
	requireCodes(errcode.Unavailable)
	resume()
	require.NoError(t, f.replica.WaitLinearizable(ctx, raftgroup.Access))
	requireCodes(errcode.Denied)
}
