package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestDisabledOwnerLearnsNothingOfTheFileSystem(t *testing.T) {
	f := newFixture(t)
	f.writeFile("a", []byte{1})
	f.requirePublish()
	_, err := f.membership.Execute(&pb.MembershipCommand{ActorSite: site, Command: &pb.MembershipCommand_SetUserDisabled{
		SetUserDisabled: &pb.SetUserDisabledRequest{Name: "alice", Disabled: true},
	}})
	require.NoError(t, err)
	for _, request := range []*pb.PublishRequest{
		{Name: "probe", Root: []byte(f.root), DryRun: true}, {Name: "probe", Root: []byte(f.root + "/absent")},
	} {
		_, err := f.callPublish(f.alice, request)
		require.Equal(t, errcode.Denied, errcode.Get(err), err)
		require.ErrorContains(t, err, "disabled")
	}
}
