package catalog

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/network/transport"
)

func TestDurableVersionOutlivesItsSource(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	first := []*pb.FileVersion{catalogtest.NewFile(id, "d/changed", 1), catalogtest.NewFile(id, "d/deleted", 2), catalogtest.NewFile(id, "d/kept", 3)}
	f.PublishFiles(first...)
	f.SaveFiles(first...)
	stat, err := f.ConnectClients(catalogtest.Alice).Stat(f.Ctx, &pb.StatRequest{Name: "data", Path: []byte("d/kept")})
	require.NoError(t, err)
	require.Equal(t, "d/kept=3 durable", catalogtest.DescribeEntry(stat.Entry))
	protectedNanos := stat.Entry.ProtectedNs
	f.PublishFiles(catalogtest.NewFile(id, "d/changed", 4))
	f.SaveFiles(catalogtest.NewFile(id, "d/changed", 4))
	f.PublishFiles(catalogtest.NewFile(id, "d/changed", 5))
	f.DeleteFile(id, "d/deleted")

	f.RequireListing(catalogtest.Alice, &pb.ListRequest{Name: "data"}, "d/")
	f.RequireListing(catalogtest.Alice, &pb.ListRequest{Name: "data", Path: []byte("d")}, "d/changed=5", "d/kept=3 durable")
	f.RequireListing(catalogtest.Alice, &pb.ListRequest{Name: "data", Recursive: true, IncludeVersions: true},
		"d/changed=5", "d/changed=4 durable superseded", "d/changed=1 durable superseded", "d/deleted=2 durable superseded", "d/kept=3 durable")

	// An old copy is never the current version.
	_, err = f.ResolveFetch(catalogtest.Alice, &pb.ResolveFetchRequest{Name: "data", Path: []byte("d/deleted")})
	catalogtest.RequireCode(t, errcode.NotFound, err)
	require.ErrorContains(t, err, "--at")
	restored, err := f.ResolveFetch(catalogtest.Alice, &pb.ResolveFetchRequest{Name: "data", AtNs: protectedNanos})
	require.NoError(t, err)
	require.Equal(t, []string{"d/changed=1 durable superseded", "d/deleted=2 durable superseded", "d/kept=3 durable"}, restored)
	_, err = f.ResolveFetch(catalogtest.Alice, &pb.ResolveFetchRequest{Name: "data", AtNs: protectedNanos - 1})
	catalogtest.RequireCode(t, errcode.NotFound, err)

	// A deleted file is shared only when it is named.
	require.EqualValues(t, 2, f.ShareFiles("study", "data/d").FileCount)
	require.EqualValues(t, 3, f.ShareFiles("study", "data/d", "data/d/deleted").FileCount)
	message := f.NewProjectRequest("study", "data/d/changed")
	message.AtNs = protectedNanos
	_, err = f.ConnectClients(catalogtest.Alice).AddItems(f.Ctx, message)
	require.NoError(t, err)

	_, err = f.ConnectClients(catalogtest.Alice).UnpublishCollection(f.Ctx, &pb.ChangeNameRequest{Name: "data"})
	require.NoError(t, err)
	shared, err := f.ResolveFetch(catalogtest.Bob, &pb.ResolveFetchRequest{Name: "study"})
	require.NoError(t, err)
	require.Equal(t, []string{"data/d/changed=1 durable superseded", "data/d/deleted=2 durable superseded", "data/d/kept=3 durable superseded"}, shared)
	_, err = f.ResolveFetch(catalogtest.Alice, &pb.ResolveFetchRequest{Name: "data"})
	catalogtest.RequireCode(t, errcode.NotFound, err)
	require.Equal(t, id, f.RegisterCollection("data"))
	_, err = f.ListEntries(catalogtest.Alice, &pb.ListRequest{Name: "data"})
	catalogtest.RequireCode(t, errcode.Unavailable, err)
	f.PublishFiles(catalogtest.NewFile(id, "new", 4))
	f.RequireListing(catalogtest.Alice, &pb.ListRequest{Name: "data"}, "new=4")
}

func TestRetriesTakeEffectOnce(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	f.PublishFiles(catalogtest.NewFile(id, "a", 1), catalogtest.NewFile(id, "b", 1))
	f.ShareFiles("study", "data")
	removal := f.NewProjectRequest("study", "data/a", "data/mistyped")
	removal.RequestId = []byte("request")
	for range 2 {
		response, err := f.ConnectClients(catalogtest.Alice).RemoveItems(f.Ctx, removal)
		require.NoError(t, err)
		require.EqualValues(t, 1, response.FileCount)
		require.Len(t, response.Failures, 1)
		require.Equal(t, "data/mistyped", string(response.Failures[0].Path))
		f.ShareFiles("study", "data/a")
	}
	_, err := f.ConnectClients(catalogtest.Alice).RemoveItems(f.Ctx, removal)
	require.NoError(t, err)
	f.RequireListing(catalogtest.Bob, &pb.ListRequest{Name: "study", Recursive: true}, "data/a=1", "data/b=1")

	// Another user cannot obtain the result by repeating the request ID.
	_, err = f.ConnectClients(catalogtest.Carol).RemoveItems(f.Ctx, removal)
	catalogtest.RequireCode(t, errcode.NotFound, err)
}

func TestOutsiderCannotTellHiddenFromAbsent(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	f.PublishFiles(catalogtest.NewFile(id, "a", 1))
	f.ShareFiles("study", "data")
	_, err := f.ConnectClients(catalogtest.Carol).CreateProject(f.Ctx, &pb.ProjectRequest{Project: "own"})
	require.NoError(t, err)
	getError := func(_ any, err error) error { return errcode.FromRPC(err) }
	for _, name := range []string{"data", "study", "absent"} {
		client, paths := f.ConnectClients(catalogtest.Carol), []*pb.ProjectPath{{Collection: name}}
		for i, err := range []error{
			getError(client.GetName(f.Ctx, &pb.GetNameRequest{Name: name})),
			getError(client.Stat(f.Ctx, &pb.StatRequest{Name: name, Path: []byte("a")})),
			getError(f.ListEntries(catalogtest.Carol, &pb.ListRequest{Name: name})),
			getError(f.ResolveFetch(catalogtest.Carol, &pb.ResolveFetchRequest{Name: name})),
			getError(f.AuthorizeRead(catalogtest.Carol, name, pb.ReadPurpose_READ_PURPOSE_KEYS, nil)),
			getError(f.ReadAudit(catalogtest.Carol, name)),
			getError(client.AddItems(f.Ctx, &pb.ProjectRequest{Project: name, Paths: paths})),
			getError(client.AddItems(f.Ctx, &pb.ProjectRequest{Project: "own", Paths: paths})),
			getError(client.UpdateItems(f.Ctx, &pb.ProjectRequest{Project: name})),
			getError(client.RemoveItems(f.Ctx, &pb.ProjectRequest{Project: name, Paths: paths})),
		} {
			catalogtest.RequireCode(t, errcode.NotFound, err)
			require.EqualError(t, err, fmt.Sprintf("%q does not exist or is not shared with carol@site01", name), "call %d", i)
		}
	}
	visible, err := f.ConnectClients(catalogtest.Bob).ListNames(f.Ctx, &pb.Consistency{})
	require.NoError(t, err)
	require.Empty(t, visible.Collections)
	require.Len(t, visible.Projects, 1)
	info, err := f.ConnectClients(catalogtest.Bob).GetName(f.Ctx, &pb.GetNameRequest{Name: "study"})
	require.NoError(t, err)
	require.Empty(t, info.Collections[0].Root)
	require.Len(t, info.Project.Grants, 1)
}

func TestEveryCallChecksThePeerRole(t *testing.T) {
	f := catalogtest.NewFixture(t)
	f.RegisterCollection("data")
	stat := &pb.StatRequest{Name: "data"}
	const callerHeader = "fedstore-caller-bin"
	withoutGeneration := metadata.AppendToOutgoingContext(f.Ctx, callerHeader, catalogtest.Alice.Site, callerHeader, string(catalogtest.Alice.Role), callerHeader, catalogtest.Alice.Name)
	asAlice := metadata.AppendToOutgoingContext(withoutGeneration, callerHeader, "0")
	for _, subject := range []principal.Principal{catalogtest.NewPrincipal(principal.RoleAdmin, "alice"), catalogtest.StoreNode, catalogtest.GatewayNode} {
		_, err := f.ConnectClients(subject).Stat(asAlice, stat)
		catalogtest.RequireCode(t, errcode.Denied, err)
	}
	_, err := f.ConnectClients(catalogtest.Carol).Stat(asAlice, stat)
	catalogtest.RequireCode(t, errcode.NotFound, err)
	coreClient := f.ConnectClients(catalogtest.NewPrincipal(principal.RoleCore, "core"))
	_, err = coreClient.Stat(asAlice, stat)
	require.NoError(t, err)
	_, err = coreClient.Stat(withoutGeneration, stat)
	catalogtest.RequireCode(t, errcode.Denied, err)
	_, err = coreClient.Stat(metadata.AppendToOutgoingContext(withoutGeneration, callerHeader, "x"), stat)
	catalogtest.RequireCode(t, errcode.Invalid, err)
	_, err = f.ConnectClients(catalogtest.AliceAgent).Stat(f.Ctx, stat)
	require.NoError(t, err)

	_, err = f.ConnectClients(catalogtest.AliceAgent).CreateProject(f.Ctx, &pb.ProjectRequest{Project: "study"})
	catalogtest.RequireCode(t, errcode.Denied, err)
	_, err = f.ConnectClients(catalogtest.Alice).BeginEpoch(f.Ctx, &pb.BeginEpochRequest{})
	catalogtest.RequireCode(t, errcode.Denied, err)
	for _, subject := range []principal.Principal{catalogtest.Alice, catalogtest.AliceAgent, catalogtest.StoreNode} {
		_, err = f.ConnectClients(subject).Authorize(f.Ctx, &pb.AuthorizeRequest{Name: "data", Purpose: pb.ReadPurpose_READ_PURPOSE_KEYS})
		catalogtest.RequireCode(t, errcode.Denied, err)
	}
	pages, err := f.ConnectClients(catalogtest.Alice).ReadSiteAudit(f.Ctx, &pb.ReadAuditRequest{Name: "data"})
	require.NoError(t, err)
	_, err = pages.Recv()
	catalogtest.RequireCode(t, errcode.Denied, err)
}

func TestGrantExpiresWithoutACommand(t *testing.T) {
	f := catalogtest.NewFixture(t)
	f.ShareFiles("study")
	require.Eventually(t, func() bool {
		message := f.NewProjectRequest("study")
		message.Grant.ExpiresNs = time.Now().Add(time.Second).UnixNano()
		_, err := f.ConnectClients(catalogtest.Alice).AddGrant(f.Ctx, message)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	require.Eventually(t, func() bool {
		_, err := f.ResolveFetch(catalogtest.Bob, &pb.ResolveFetchRequest{Name: "study"})
		return errcode.Get(err) == errcode.NotFound
	}, time.Minute, 100*time.Millisecond)
}

func TestLookupConnectionChecksItsCallerAndEveryRequest(t *testing.T) {
	f := catalogtest.NewFixture(t)
	f.PublishFiles(catalogtest.NewFile(f.RegisterCollection("data"), "a", 1))
	_, err := f.ConnectClients(catalogtest.Alice).Stat(f.Ctx, &pb.StatRequest{Name: "data", Path: []byte("a"), Consistency: &pb.Consistency{Linearizable: true}})
	require.NoError(t, err)
	// exchangeRequests sends the requests for paths in one write.
	exchangeRequests := func(dialer *transport.Dialer, paths ...string) (replies []*pb.StatReply) {
		connection, err := dialer.DialLookups(f.Ctx, f.Target)
		require.NoError(t, err)
		var requests []byte
		for _, path := range paths {
			requests, err = transport.AppendMessage(requests, &pb.StatRequest{Name: "data", Path: []byte(path)})
			require.NoError(t, err)
		}
		_, _ = connection.Write(requests) // The core may have closed the connection.
		for reply := new(pb.StatReply); len(replies) < len(paths) && connection.ReadMessage(reply) == nil; reply = new(pb.StatReply) {
			replies = append(replies, reply)
		}
		return replies
	}
	replies := exchangeRequests(f.Federation.NewDialer(catalogtest.Alice), "absent", "a", "../a")
	require.Len(t, replies, 3)
	catalogtest.RequireCode(t, errcode.NotFound, errcode.FromFailure(replies[0].Failure))
	require.Nil(t, replies[1].Failure)
	require.Equal(t, "a=1", catalogtest.DescribeEntry(replies[1].Response.Entry))
	catalogtest.RequireCode(t, errcode.Invalid, errcode.FromFailure(replies[2].Failure))
	require.Nil(t, replies[2].Response)

	// A refusal needs a linearizable read, which this connection does not wait for.
	replies = exchangeRequests(f.Federation.NewDialer(catalogtest.Bob), "a")
	catalogtest.RequireCode(t, errcode.Unavailable, errcode.FromFailure(replies[0].Failure))
	require.Nil(t, replies[0].Response)

	require.Empty(t, exchangeRequests(f.Federation.NewDialer(catalogtest.NewPrincipal(principal.RoleStore, "store")), "a"))
	require.Empty(t, exchangeRequests(transport.NewDialer(nil, f.Federation.Trust, transport.Proxy{}), "a"))
	require.Empty(t, exchangeRequests(f.Federation.NewDialer(catalogtest.Alice), strings.Repeat("a", transport.MaxLookupMessageSize)))
}
