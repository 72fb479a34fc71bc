package coreclient_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
)

// fakeCore answers with its site's name, or with the code in failure.
type fakeCore struct {
	pb.UnimplementedMembershipServer
	server          *transporttest.Server
	site            string
	failure         atomic.Uint32
	failsInMidReply atomic.Bool
	delay           atomic.Int64
	callCount       atomic.Int64
}

func (c *fakeCore) GetUser(context.Context, *pb.GetUserRequest) (*pb.User, error) {
	c.callCount.Add(1)
	time.Sleep(time.Duration(c.delay.Load()))
	if code := errcode.Code(c.failure.Load()); code != errcode.OK {
		return nil, errcode.New(code, "failure at %s", c.site)
	}
	return &pb.User{Address: c.site}, nil
}

func (c *fakeCore) ListUsers(_ *pb.Empty, stream grpc.ServerStreamingServer[pb.User]) error {
	user, err := c.GetUser(stream.Context(), nil)
	if err == nil {
		err = stream.Send(user)
	}
	if c.failsInMidReply.Load() {
		return errcode.New(errcode.Unavailable, "interrupted")
	}
	return err
}

type fakePublishing struct {
	pb.UnimplementedPublishingServer
	core *fakeCore
}

func (p fakePublishing) PublishChanges(stream pb.Publishing_PublishChangesServer) error {
	if _, err := p.core.GetUser(stream.Context(), nil); err != nil {
		return err
	}
	return stream.Send(&pb.ChangeAcknowledgement{})
}

type fixture struct {
	*transporttest.Federation
	cores  map[string]*fakeCore
	client pb.MembershipClient
}

// newFixture starts three cores and a client of site02.
func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{Federation: transporttest.NewFederation(t, "site01", "site02", "site03"), cores: make(map[string]*fakeCore)}
	for _, site := range f.Trust.GetRegistry().Sites {
		core := &fakeCore{site: site.Name, server: f.NewServer(principal.Principal{Site: site.Name, Role: principal.RoleCore, Name: "core"})}
		pb.RegisterMembershipServer(core.server, core)
		pb.RegisterPublishingServer(core.server, fakePublishing{core: core})
		core.server.Start()
		f.cores[site.Name] = core
	}
	f.client = pb.NewMembershipClient(f.NewProfile(principal.Principal{Site: "site02", Role: principal.RoleUser, Name: "alice"}).Core)
	return f
}

func (f *fixture) getAnsweringSite(t *testing.T) string {
	user, err := f.client.GetUser(t.Context(), &pb.GetUserRequest{})
	require.NoError(t, err)
	return user.Address
}

func TestFailoverAndReturn(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, "site02", f.getAnsweringSite(t))
	f.cores["site02"].failure.Store(uint32(errcode.Unavailable))
	require.Equal(t, "site03", f.getAnsweringSite(t))
	f.cores["site03"].server.Stop()
	require.Equal(t, "site01", f.getAnsweringSite(t))
	f.cores["site02"].failure.Store(uint32(errcode.OK))
	require.Eventually(t, func() bool { return f.getAnsweringSite(t) == "site02" }, time.Minute, 20*time.Millisecond)

	f.UpdateSite("site02", func(site *pb.Site) { site.State = pb.SiteState_SITE_STATE_LOST })
	require.Equal(t, "site01", f.getAnsweringSite(t))
}

func TestSlowlyRepeatedClientStreamReachesEveryCore(t *testing.T) {
	f := newFixture(t)
	client := pb.NewPublishingClient(f.NewProfile(principal.Principal{Site: "site02", Role: principal.RoleAgent, Name: "agent"}).Core)
	receiveReply := func() error {
		time.Sleep(1100 * time.Millisecond) // The penalty of the previous core has expired.
		stream, err := client.PublishChanges(t.Context())
		if err == nil {
			_, err = stream.Recv()
		}
		return err
	}
	for _, site := range []string{"site02", "site03"} {
		f.cores[site].failure.Store(uint32(errcode.Unavailable))
		require.ErrorContains(t, receiveReply(), "failure at "+site)
	}
	require.NoError(t, receiveReply())
	require.ErrorContains(t, receiveReply(), "failure at site02", "after a reply, the own core is preferred again")
}

func TestRefusalIsNotRetried(t *testing.T) {
	f := newFixture(t)
	f.cores["site02"].failure.Store(uint32(errcode.Denied))
	_, err := f.client.GetUser(t.Context(), &pb.GetUserRequest{})
	require.EqualError(t, err, "failure at site02")
	require.Equal(t, errcode.Denied, errcode.Get(err))
}

func TestErrorNamesTheRedirectVariableIfNoCoreAnswers(t *testing.T) {
	f := newFixture(t)
	for _, core := range f.cores {
		core.server.Stop()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := f.client.GetUser(ctx, &pb.GetUserRequest{})
	require.ErrorContains(t, err, "FEDSTORE_CORE_ADDRESSES")
}

func TestNodeOfLostSiteFailsWithoutRetrying(t *testing.T) {
	f := newFixture(t)
	store := f.NewProfile(principal.Principal{Site: "site03", Role: principal.RoleStore, Name: "store"})
	f.UpdateSite("site03", func(site *pb.Site) { site.State = pb.SiteState_SITE_STATE_LOST })
	_, err := pb.NewMembershipClient(store.Core).GetUser(t.Context(), &pb.GetUserRequest{})
	require.EqualError(t, err, "store of site03 is refused because its site is lost")
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
}

func TestSilentCoreIsSkipped(t *testing.T) {
	f := newFixture(t)
	silent, err := net.Listen("tcp", "127.0.0.1:0") // It never accepts, like a paused process.
	require.NoError(t, err)
	defer silent.Close()
	f.UpdateSite("site02", func(site *pb.Site) { site.CoreAddress = silent.Addr().String() })
	require.Equal(t, "site03", f.getAnsweringSite(t))
}

func TestSlowCallStaysAtLiveCore(t *testing.T) {
	f := newFixture(t)
	f.cores["site02"].delay.Store(int64(4 * time.Second))
	require.Equal(t, "site02", f.getAnsweringSite(t))
	require.EqualValues(t, 1, f.cores["site02"].callCount.Load())
}

func TestTimeoutNamesTheCause(t *testing.T) {
	f := newFixture(t)
	f.cores["site02"].server.Stop()
	f.cores["site03"].failure.Store(uint32(errcode.Unavailable))
	f.cores["site01"].failure.Store(uint32(errcode.Unavailable))
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		for f.cores["site01"].callCount.Load() < 2 {
			time.Sleep(time.Millisecond)
		}
		cancel()
	}()
	_, err := f.client.GetUser(ctx, &pb.GetUserRequest{})
	require.ErrorContains(t, err, "failure at site03")
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
}

func TestStreamFailsOverOnlyBeforeFirstReply(t *testing.T) {
	f := newFixture(t)
	receive := func() (string, error) {
		stream, err := f.client.ListUsers(t.Context(), &pb.Empty{})
		require.NoError(t, err)
		user, err := stream.Recv()
		require.NoError(t, err)
		_, err = stream.Recv()
		return user.Address, err
	}
	f.cores["site02"].failure.Store(uint32(errcode.Unavailable))
	site, err := receive()
	require.Equal(t, "site03", site)
	require.Equal(t, io.EOF, err)

	f.cores["site03"].failsInMidReply.Store(true)
	site, err = receive()
	require.Equal(t, "site03", site)
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
}
