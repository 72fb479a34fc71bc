// Package ordering tests on real processes that a late call does not override a later command.
package ordering

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/profile"
)

const site, directoryCount = "site01", 6

func TestMain(m *testing.M) { simtest.RunTests(m) }

// beginCall returns a function that delivers a call which its client began now, and has abandoned since.
func beginCall(t *testing.T, profileDirectory, method string, request proto.Message) (deliver func() error) {
	caller, err := profile.Open(profileDirectory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, caller.Close()) })
	header, err := pb.NewCommandsClient(caller.Core).GetReadIndexes(t.Context(), &pb.Empty{})
	require.NoError(t, err)
	header.Id = commandorder.NewID()
	return func() error {
		ctx := commandorder.ReceiveCommand(t.Context(), header)
		stream, err := caller.Core.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method)
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(request))
		if method != pb.Catalog_StreamUpdateItems_FullMethodName {
			return stream.RecvMsg(&pb.Empty{})
		}
		// As for a client, the first message with a project ends the call.
		for reply := (&pb.ProjectResponse{}); err == nil && reply.Project == nil; {
			err = stream.RecvMsg(reply)
		}
		return err
	}
}

func TestCommandOrder(t *testing.T) {
	topology := sim.Topology{RoundTripMS: new(1.0)}
	for i := range 5 {
		topology.Sites = append(topology.Sites, sim.SiteTopology{Name: fmt.Sprintf("site%02d", i+1), DiskCount: new(3)})
	}
	federation := simtest.Start(t, topology)
	files := map[string][]byte{"target": {0}}
	for i := range directoryCount {
		files[fmt.Sprintf("run%d/a", i)] = []byte{byte(i + 1)}
	}
	root := federation.WriteFiles(t, "survey", files)
	require.NoError(t, os.Symlink("target", filepath.Join(root, "link")))
	federation.RunAsUser(t, site, "publish", root, "--name", "survey")
	federation.RunAsUser(t, site, "protect", "survey:")
	federation.RunAsUser(t, site, "project", "create", "study")
	federation.RunAsAdmin(t, site, "user", "add", "bob")

	t.Run("concurrent", func(t *testing.T) {
		owner, err := client.Open(federation.GetUserProfile(site), client.Options{})
		require.NoError(t, err)
		defer func() { require.NoError(t, owner.Close()) }()
		var writers errgroup.Group
		for i := range directoryCount {
			writers.Go(func() error { return changeDirectory(t.Context(), owner, fmt.Sprint("run", i)) })
		}
		require.NoError(t, writers.Wait())
	})

	t.Run("prune records its position", func(t *testing.T) {
		listPositions := func() []string {
			paths, err := filepath.Glob(filepath.Join(federation.GetUserProfile(site), "positions-v1", "1-*"))
			require.NoError(t, err)
			return paths
		}
		earlier := listPositions()
		federation.RunAsUser(t, site, "snapshot", "prune", "survey", "--keep-last", "1")
		require.NotEqual(t, earlier, listPositions())
	})

	user, admin := federation.GetUserProfile(site), federation.GetAdminProfile(site)
	release := &pb.UpdateCopiesRequest{Collection: "survey", Action: pb.CopyAction_COPY_ACTION_RELEASE}
	change := &pb.ProjectRequest{
		Project: "study", Paths: []*pb.ProjectPath{{Collection: "survey"}}, Grant: &pb.Grant{User: "bob@site01"},
	}
	targetRelease := &pb.UpdateCopiesRequest{Collection: "survey", Path: []byte("target"), Action: release.Action}
	targetRemoval := &pb.ProjectRequest{
		Project: "study", Paths: []*pb.ProjectPath{{Collection: "survey", Path: targetRelease.Path}},
	}
	addLink := []string{"project", "add", "study", "survey:link"}
	prune := &pb.PruneSnapshotsRequest{Collection: "survey", Rules: &pb.PruneRules{KeepLastCount: 1}}
	tag, name := &pb.TagRequest{Project: "study", Tag: "v1"}, &pb.ChangeNameRequest{Name: "survey"}
	transfer := &pb.ChangeNameRequest{Name: "study", NewOwner: "bob@site01"}
	update, addition := &pb.ProjectRequest{Project: "mirror"}, &pb.ProjectRequest{Project: "mirror", Paths: change.Paths}
	federation.RunAsUser(t, site, "project", "create", "mirror")
	federation.RunAsUser(t, site, "project", "add", "mirror", "survey:run2")
	absence := &pb.BookAbsenceRequest{Site: site, DurationNs: 1e12}
	disabling := &pb.SetUserDisabledRequest{Name: "bob", Disabled: true}
	for _, late := range []struct {
		profile, method string
		request         proto.Message
		laterCommand    []string
	}{
		{user, pb.StorageMaintenance_UpdateCopies_FullMethodName, release, []string{"unprotect", "--undo", "survey:run1"}},
		{user, pb.StorageMaintenance_UpdateCopies_FullMethodName, release, []string{"protect", "survey:run1"}},
		{user, pb.Snapshots_PruneSnapshots_FullMethodName, prune, []string{"protect", "survey:"}},
		{user, pb.Catalog_UnpublishCollection_FullMethodName, name, []string{"publish", root, "--name", "survey"}},
		{user, pb.Catalog_StreamRemoveItems_FullMethodName, change, []string{"project", "add", "study", "survey:run1"}},
		{user, pb.StorageMaintenance_UpdateCopies_FullMethodName, release, []string{"protect", "study:"}},
		{user, pb.StorageMaintenance_UpdateCopies_FullMethodName, release, []string{"protect", "study:"}}, // All is pinned.
		{user, pb.StorageMaintenance_UpdateCopies_FullMethodName, targetRelease, []string{"protect", "survey:link"}},
		{user, pb.Catalog_RemoveItems_FullMethodName, targetRemoval, append(addLink, "--links", "content")},
		{user, pb.Catalog_RemoveItems_FullMethodName, targetRemoval, addLink}, // The project has the target.
		{user, pb.Catalog_RemoveItems_FullMethodName, change, []string{"project", "tag", "study", "v0"}},
		{user, pb.Catalog_RemoveItems_FullMethodName, change, []string{"project", "update", "study"}},
		{user, pb.Catalog_RevokeGrant_FullMethodName, change, []string{"grant", "study", "bob@site01"}},
		{user, pb.Catalog_TransferName_FullMethodName, transfer, []string{"revoke", "study", "bob@site01"}},
		{user, pb.Catalog_UpdateItems_FullMethodName, update, []string{"project", "update", "mirror"}},
		{user, pb.Catalog_StreamUpdateItems_FullMethodName, update, []string{"project", "update", "mirror"}},
		{user, pb.Catalog_AddItems_FullMethodName, addition, []string{"project", "update", "mirror"}},
		{user, pb.Catalog_AddItems_FullMethodName, addition, []string{"publish", root, "--name=survey", "--exclude=x"}},
		{user, pb.Tags_DeleteTag_FullMethodName, tag, []string{"project", "tag", "study", "v1"}},
		{user, pb.Tags_DeleteTag_FullMethodName, tag, []string{"project", "tag", "study", "v1"}}, // The tag exists.
		{admin, pb.Membership_BookAbsence_FullMethodName, absence, []string{"site", "resume", site}},
		{admin, pb.Membership_SetUserDisabled_FullMethodName, disabling, []string{"user", "enable", "bob"}},
	} {
		deliver := beginCall(t, late.profile, late.method, late.request)
		federation.RequireExit(t, 0, late.profile, late.laterCommand...)
		assert.ErrorContains(t, deliver(), "a concurrent command", "%s after %q", late.method, late.laterCommand)
	}

	federation.RunAsUser(t, site, "publish", federation.WriteFiles(t, "absent", files), "--name", "absent")
	const unfencedVersion = 1 << 32
	deliverAddition := beginCall(t, user, pb.Catalog_AddItems_FullMethodName,
		&pb.ProjectRequest{Project: "study", ReadVersion: unfencedVersion, Paths: []*pb.ProjectPath{{Collection: "absent"}}})
	federation.RequireExit(t, 3, user, "project", "remove", "study", "absent", "survey/run5")
	assert.ErrorContains(t, deliverAddition(), "a concurrent command")

	otherRelease := &pb.UpdateCopiesRequest{Collection: "survey", Path: []byte("run3"), Action: release.Action}
	deliver := beginCall(t, user, pb.StorageMaintenance_UpdateCopies_FullMethodName, otherRelease)
	federation.RunAsUser(t, site, "protect", "study:")
	assert.NoError(t, deliver(), "the project has no file in run3")

	deliver = beginCall(t, user, pb.StorageMaintenance_UpdateCopies_FullMethodName, otherRelease)
	federation.RequireExit(t, 3, federation.GetUserProfile("site02"), "transfer", "survey", sim.GetUser("site02"))
	assert.NoError(t, deliver(), "only the owner's transfer leaves a mark")

	// These commands leave the owner's rights, so that the late calls pass their proposer's check.
	for _, changeRights := range []func(){
		func() { federation.RunAsAdmin(t, site, "user", "enable", "researcher", "--keep-credentials") },
		func() { federation.RunAsUser(t, site, "transfer", "survey", sim.GetUser(site)) },
		// Like one that times out, this call ends at its commit in access.
		func() { federation.RequireExit(t, 3, user, "transfer", "survey", "nobody@site01") },
	} {
		deliverRelease := beginCall(t, user, pb.StorageMaintenance_UpdateCopies_FullMethodName, release)
		deliverPrune := beginCall(t, user, pb.Snapshots_PruneSnapshots_FullMethodName, prune)
		changeRights()
		assert.ErrorContains(t, deliverRelease(), "a concurrent command")
		assert.ErrorContains(t, deliverPrune(), "a concurrent command")
	}
}

// changeDirectory runs pairs of opposite commands on one directory of the collection and the project.
func changeDirectory(ctx context.Context, owner *client.Client, path string) (err error) {
	target := client.Target{Name: "survey", Path: path}
	record := func(_ any, callErr error) { err = errors.Join(err, callErr) }
	for range 2 {
		record(owner.Unprotect(ctx, target, client.UnprotectOptions{}))
		record(owner.Unprotect(ctx, target, client.UnprotectOptions{Undo: true}))
		record(owner.AddItems(ctx, "study", []client.Target{target}, client.ItemOptions{}))
		record(owner.RemoveFiles(ctx, "study", []string{"survey/" + path}, client.ItemOptions{}))
	}
	record(owner.Protect(ctx, target, client.ProtectOptions{}))
	return err
}
