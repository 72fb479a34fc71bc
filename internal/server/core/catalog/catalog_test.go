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
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/transport"
)

func newTree(collectionID uint64, fileCount int) []*pb.FileVersion {
	files := make([]*pb.FileVersion, fileCount)
	for i := range files {
		files[i] = newFile(collectionID, fmt.Sprintf("run-%04d/sample-%07d.csv", i/500, i), 1)
	}
	return files
}

func TestDurableVersionOutlivesItsSource(t *testing.T) {
	f := newFixture(t)
	id := f.registerCollection("data")
	first := []*pb.FileVersion{newFile(id, "d/changed", 1), newFile(id, "d/deleted", 2), newFile(id, "d/kept", 3)}
	f.publishFiles(first...)
	f.saveFiles(first...)
	stat, err := f.connectClients(alice).Stat(f.ctx, &pb.StatRequest{Name: "data", Path: []byte("d/kept")})
	require.NoError(t, err)
	require.Equal(t, "d/kept=3 durable", describeEntry(stat.Entry))
	protectedNanos := stat.Entry.ProtectedNs
	f.publishFiles(newFile(id, "d/changed", 4))
	f.saveFiles(newFile(id, "d/changed", 4))
	f.publishFiles(newFile(id, "d/changed", 5))
	f.deleteFile(id, "d/deleted")

	f.requireListing(alice, &pb.ListRequest{Name: "data"}, "d/")
	f.requireListing(alice, &pb.ListRequest{Name: "data", Path: []byte("d")}, "d/changed=5", "d/kept=3 durable")
	f.requireListing(alice, &pb.ListRequest{Name: "data", Recursive: true, IncludeVersions: true},
		"d/changed=5", "d/changed=4 durable superseded", "d/changed=1 durable superseded", "d/deleted=2 durable superseded", "d/kept=3 durable")

	// An old copy is never the current version.
	_, err = f.resolveFetch(alice, &pb.ResolveFetchRequest{Name: "data", Path: []byte("d/deleted")})
	requireCode(t, errcode.NotFound, err)
	require.ErrorContains(t, err, "--at")
	restored, err := f.resolveFetch(alice, &pb.ResolveFetchRequest{Name: "data", AtNs: protectedNanos})
	require.NoError(t, err)
	require.Equal(t, []string{"d/changed=1 durable superseded", "d/deleted=2 durable superseded", "d/kept=3 durable"}, restored)
	_, err = f.resolveFetch(alice, &pb.ResolveFetchRequest{Name: "data", AtNs: protectedNanos - 1})
	requireCode(t, errcode.NotFound, err)

	// A deleted file is shared only when it is named.
	require.EqualValues(t, 2, f.shareFiles("study", "data/d").FileCount)
	require.EqualValues(t, 3, f.shareFiles("study", "data/d", "data/d/deleted").FileCount)
	message := f.newProjectRequest("study", "data/d/changed")
	message.AtNs = protectedNanos
	_, err = f.connectClients(alice).AddItems(f.ctx, message)
	require.NoError(t, err)

	_, err = f.connectClients(alice).UnpublishCollection(f.ctx, &pb.ChangeNameRequest{Name: "data"})
	require.NoError(t, err)
	shared, err := f.resolveFetch(bob, &pb.ResolveFetchRequest{Name: "study"})
	require.NoError(t, err)
	require.Equal(t, []string{"data/d/changed=1 durable superseded", "data/d/deleted=2 durable superseded", "data/d/kept=3 durable superseded"}, shared)
	_, err = f.resolveFetch(alice, &pb.ResolveFetchRequest{Name: "data"})
	requireCode(t, errcode.NotFound, err)
	require.Equal(t, id, f.registerCollection("data"))
	f.requireListing(alice, &pb.ListRequest{Name: "data"})
}

func TestLargeProjectIsStagedInRunsAndListedInPages(t *testing.T) {
	f := newFixture(t)
	const fileCount = 40_000
	id := f.registerCollection("data")
	f.publishFiles(newTree(id, fileCount)...)
	require.EqualValues(t, fileCount, f.shareFiles("study", "data").FileCount)
	entries, err := f.resolveFetch(bob, &pb.ResolveFetchRequest{Name: "study"})
	require.NoError(t, err)
	require.Len(t, entries, fileCount)
	require.IsIncreasing(t, entries)
	f.requireListing(bob, &pb.ListRequest{Name: "study", Recursive: true, StartAfter: []byte(strings.TrimSuffix(entries[fileCount-2], "=1"))}, entries[fileCount-1])

	// A run whose entries have changed since the view is staged from the view.
	resolved, err := f.server.resolutions.resolveName(alice, "study")
	require.NoError(t, err)
	view := f.server.replica.OpenView(raftgroup.GetIndexID(resolved.collections[0].Shard))
	defer view.Close()
	f.publishFiles(newFile(id, "later", 1))
	stage := (&request{server: f.server}).newStager(resolved.Project)
	require.NoError(t, stage.addRun(f.ctx, stagedRun{resolved.collections[0], view, &pb.IndexRun{Digest: new(uint64(1))}}, 1))
	require.NoError(t, stage.finishCommands(f.ctx))

	// That stage was never published, so it is pruned, but not while it is recent.
	require.NoError(t, f.server.pruneShards(f.ctx, time.Now().Add(-pruneDelay)))
	require.Equal(t, 2*fileCount, countStoredItems(t, f.server.replica))
	require.NoError(t, f.server.pruneShards(f.ctx, time.Now().Add(time.Hour)))
	require.Equal(t, fileCount, countStoredItems(t, f.server.replica))
}

func TestRetriesTakeEffectOnce(t *testing.T) {
	f := newFixture(t)
	id := f.registerCollection("data")
	f.publishFiles(newFile(id, "a", 1), newFile(id, "b", 1))
	f.shareFiles("study", "data")
	removal := f.newProjectRequest("study", "data/a", "data/mistyped")
	removal.RequestId = []byte("request")
	for range 2 {
		response, err := f.connectClients(alice).RemoveItems(f.ctx, removal)
		require.NoError(t, err)
		require.EqualValues(t, 1, response.FileCount)
		require.Len(t, response.Failures, 1)
		require.Equal(t, "data/mistyped", string(response.Failures[0].Path))
		f.shareFiles("study", "data/a")
	}
	_, err := f.connectClients(alice).RemoveItems(f.ctx, removal)
	require.NoError(t, err)
	f.requireListing(bob, &pb.ListRequest{Name: "study", Recursive: true}, "data/a=1", "data/b=1")

	// Another user cannot obtain the result by repeating the request ID.
	_, err = f.connectClients(carol).RemoveItems(f.ctx, removal)
	requireCode(t, errcode.NotFound, err)
}

func TestOutsiderCannotTellHiddenFromAbsent(t *testing.T) {
	f := newFixture(t)
	id := f.registerCollection("data")
	f.publishFiles(newFile(id, "a", 1))
	f.shareFiles("study", "data")
	_, err := f.connectClients(carol).CreateProject(f.ctx, &pb.ProjectRequest{Project: "own"})
	require.NoError(t, err)
	getError := func(_ any, err error) error { return errcode.FromRPC(err) }
	for _, name := range []string{"data", "study", "absent"} {
		client, paths := f.connectClients(carol), []*pb.ProjectPath{{Collection: name}}
		for i, err := range []error{
			getError(client.GetName(f.ctx, &pb.GetNameRequest{Name: name})),
			getError(client.Stat(f.ctx, &pb.StatRequest{Name: name, Path: []byte("a")})),
			getError(f.listEntries(carol, &pb.ListRequest{Name: name})),
			getError(f.resolveFetch(carol, &pb.ResolveFetchRequest{Name: name})),
			getError(f.authorizeRead(carol, name, pb.ReadPurpose_READ_PURPOSE_KEYS, nil)),
			getError(f.readAudit(carol, name)),
			getError(client.AddItems(f.ctx, &pb.ProjectRequest{Project: name, Paths: paths})),
			getError(client.AddItems(f.ctx, &pb.ProjectRequest{Project: "own", Paths: paths})),
			getError(client.UpdateItems(f.ctx, &pb.ProjectRequest{Project: name})),
			getError(client.RemoveItems(f.ctx, &pb.ProjectRequest{Project: name, Paths: paths})),
		} {
			requireCode(t, errcode.NotFound, err)
			require.EqualError(t, err, fmt.Sprintf("%q does not exist or is not shared with carol@site01", name), "call %d", i)
		}
	}
	visible, err := f.connectClients(bob).ListNames(f.ctx, &pb.Consistency{})
	require.NoError(t, err)
	require.Empty(t, visible.Collections)
	require.Len(t, visible.Projects, 1)
	info, err := f.connectClients(bob).GetName(f.ctx, &pb.GetNameRequest{Name: "study"})
	require.NoError(t, err)
	require.Empty(t, info.Collections[0].Root)
	require.Len(t, info.Project.Grants, 1)
}

func TestEveryCallChecksThePeerRole(t *testing.T) {
	f := newFixture(t)
	f.registerCollection("data")
	stat := &pb.StatRequest{Name: "data"}
	const callerHeader = "fedstore-caller-bin"
	withoutGeneration := metadata.AppendToOutgoingContext(f.ctx, callerHeader, alice.Site, callerHeader, string(alice.Role), callerHeader, alice.Name)
	asAlice := metadata.AppendToOutgoingContext(withoutGeneration, callerHeader, "0")
	for _, subject := range []principal.Principal{newPrincipal(principal.RoleAdmin, "alice"), storeNode, gatewayNode} {
		_, err := f.connectClients(subject).Stat(asAlice, stat)
		requireCode(t, errcode.Denied, err)
	}
	_, err := f.connectClients(carol).Stat(asAlice, stat)
	requireCode(t, errcode.NotFound, err)
	coreClient := f.connectClients(newPrincipal(principal.RoleCore, "core"))
	_, err = coreClient.Stat(asAlice, stat)
	require.NoError(t, err)
	_, err = coreClient.Stat(withoutGeneration, stat)
	requireCode(t, errcode.Denied, err)
	_, err = coreClient.Stat(metadata.AppendToOutgoingContext(withoutGeneration, callerHeader, "x"), stat)
	requireCode(t, errcode.Invalid, err)
	_, err = f.connectClients(aliceAgent).Stat(f.ctx, stat)
	require.NoError(t, err)

	_, err = f.connectClients(aliceAgent).CreateProject(f.ctx, &pb.ProjectRequest{Project: "study"})
	requireCode(t, errcode.Denied, err)
	_, err = f.connectClients(alice).BeginEpoch(f.ctx, &pb.BeginEpochRequest{})
	requireCode(t, errcode.Denied, err)
	for _, subject := range []principal.Principal{alice, aliceAgent, storeNode} {
		_, err = f.connectClients(subject).Authorize(f.ctx, &pb.AuthorizeRequest{Name: "data", Purpose: pb.ReadPurpose_READ_PURPOSE_KEYS})
		requireCode(t, errcode.Denied, err)
	}
	pages, err := f.connectClients(alice).ReadSiteAudit(f.ctx, &pb.ReadAuditRequest{Name: "data"})
	require.NoError(t, err)
	_, err = pages.Recv()
	requireCode(t, errcode.Denied, err)
}

func TestPublishingIsOrderedAndFenced(t *testing.T) {
	f := newFixture(t)
	id := f.registerCollection("data")
	// More batches than the window holds, each overwriting the last.
	var batches []*pb.ChangeBatch
	for i := range uint64(2*maxPendingBatchCount + 1) {
		batches = append(batches, &pb.ChangeBatch{CollectionId: id, Files: []*pb.FileVersion{newFile(id, "a", i%100)}})
	}
	f.publishBatches(batches...)
	_, err := f.sendBatches(aliceAgent, batches[:3]...)
	require.NoError(t, err)
	f.requireListing(alice, &pb.ListRequest{Name: "data"}, "a=12")

	next := &pb.ChangeBatch{CollectionId: id, Epoch: f.epoch, Sequence: f.sequence + 1}
	acknowledgements, err := f.sendBatches(aliceAgent, next, &pb.ChangeBatch{CollectionId: id, Epoch: f.epoch, Sequence: f.sequence + 3})
	requireCode(t, errcode.Unavailable, err)
	require.Len(t, acknowledgements, 1)
	_, err = f.sendBatches(carolAgent, next)
	requireCode(t, errcode.Denied, err)

	response := f.beginEpoch()
	require.Equal(t, []any{next.Epoch, next.Sequence, id}, []any{response.LastBatchEpoch, response.LastBatchSequence, response.Collections[0].Id})
	_, err = f.sendBatches(aliceAgent, batches...)
	requireCode(t, errcode.Conflict, err)
	// The failed streams have returned their share of the window.
	f.publishBatches(batches...)
	require.NoError(t, f.server.windows.getWindow(response.Publisher.Id).Acquire(f.ctx, windowBytes))
}

func TestGrantExpiresWithoutACommand(t *testing.T) {
	f := newFixture(t)
	f.shareFiles("study")
	require.Eventually(t, func() bool {
		message := f.newProjectRequest("study")
		message.Grant.ExpiresNs = time.Now().Add(time.Second).UnixNano()
		_, err := f.connectClients(alice).AddGrant(f.ctx, message)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	require.Eventually(t, func() bool {
		_, err := f.resolveFetch(bob, &pb.ResolveFetchRequest{Name: "study"})
		return errcode.Get(err) == errcode.NotFound
	}, time.Minute, 100*time.Millisecond)
}

func TestLookupConnectionChecksItsCallerAndEveryRequest(t *testing.T) {
	f := newFixture(t)
	f.publishFiles(newFile(f.registerCollection("data"), "a", 1))
	_, err := f.connectClients(alice).Stat(f.ctx, &pb.StatRequest{Name: "data", Path: []byte("a"), Consistency: &pb.Consistency{Linearizable: true}})
	require.NoError(t, err)
	// exchangeRequests sends the requests for paths in one write.
	exchangeRequests := func(dialer *transport.Dialer, paths ...string) (replies []*pb.StatReply) {
		connection, err := dialer.DialLookups(f.ctx, f.target)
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
	replies := exchangeRequests(f.federation.NewDialer(alice), "absent", "a", "../a")
	require.Len(t, replies, 3)
	requireCode(t, errcode.NotFound, errcode.FromFailure(replies[0].Failure))
	require.Nil(t, replies[1].Failure)
	require.Equal(t, "a=1", describeEntry(replies[1].Response.Entry))
	requireCode(t, errcode.Invalid, errcode.FromFailure(replies[2].Failure))
	require.Nil(t, replies[2].Response)

	// A refusal needs a linearizable read, which this connection does not wait for.
	replies = exchangeRequests(f.federation.NewDialer(bob), "a")
	requireCode(t, errcode.Unavailable, errcode.FromFailure(replies[0].Failure))
	require.Nil(t, replies[0].Response)

	require.Empty(t, exchangeRequests(f.federation.NewDialer(newPrincipal(principal.RoleStore, "store")), "a"))
	require.Empty(t, exchangeRequests(transport.NewDialer(nil, f.federation.Trust, transport.Proxy{}), "a"))
	require.Empty(t, exchangeRequests(f.federation.NewDialer(alice), strings.Repeat("a", transport.MaxLookupMessageSize)))
}
