package authorization

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

func grantCollection(t testing.TB, f *catalogtest.Fixture, name string, grant *pb.Grant) {
	message := &pb.ProjectRequest{Project: name, Grant: grant, ReadVersion: math.MaxUint64}
	_, err := f.ConnectClients(catalogtest.Alice).AddGrant(f.Ctx, message)
	require.NoError(t, err)
}

func TestCollectionReaderGetsOnlyTheKeysAndSeedsOfPermittedVersions(t *testing.T) {
	f, bob := catalogtest.NewFixture(t), catalogtest.Bob
	id := f.RegisterCollection("data")
	current, earlier, abandoned := catalogtest.NewFile(id, "a", 1), catalogtest.NewFile(id, "b", 2), catalogtest.NewFile(id, "c", 3)
	f.PublishFiles(current, earlier)
	currentID, earlierID := f.SaveFiles(current), f.SaveFiles(earlier)
	items, payloadSize := durabilitytest.NewItems(catalogtest.NewFile(id, "bb", 4), abandoned)
	items[1].Abandoned = true
	partial, err := f.Stripes.ReserveStripe(77, id, payloadSize)
	require.NoError(t, err)
	_, err = f.Stripes.Execute(durabilitytest.NewCommitCommand(partial, items))
	require.NoError(t, err)
	f.PublishFiles(items[0].File)
	all := []uint64{currentID, earlierID, partial.Id}

	grantCollection(t, f, "data", &pb.Grant{User: bob.GetAddress()})
	require.Equal(t, all[:2], f.GetPackSeeds(bob, "data", all...))
	f.DeleteFile(id, "b")
	require.Equal(t, all[:1], f.GetPackSeeds(bob, "data", all...))
	for _, purpose := range []pb.ReadPurpose{catalogtest.Origin, catalogtest.Fragments, catalogtest.Keys} {
		require.Equal(t, errcode.OK, f.GetFileCode(bob, "data", purpose, current, currentID))
		require.Equal(t, errcode.Corrupt, f.GetFileCode(bob, "data", purpose, earlier, earlierID))
		require.Equal(t, errcode.NotFound, f.GetFileCode(catalogtest.NewPrincipal(principal.RoleAgent, "bob-agent"), "data", purpose, current, currentID))
	}
	_, err = f.LocateRanges(bob, "data", earlier)
	catalogtest.RequireCode(t, errcode.Corrupt, err)

	grantCollection(t, f, "data", &pb.Grant{User: bob.GetAddress(), WithSnapshots: true})
	require.Equal(t, all[:2], f.GetPackSeeds(bob, "data", all...))
	require.Equal(t, errcode.OK, f.GetFileCode(bob, "data", catalogtest.Keys, earlier, 0))
	require.Equal(t, errcode.Corrupt, f.GetFileCode(bob, "data", catalogtest.Keys, abandoned, 0))
	require.Equal(t, all, f.GetPackSeeds(catalogtest.Alice, "data", all...))
}

func TestLaggingShardDoesNotProlongACollectionReadersAccess(t *testing.T) {
	l := catalogtest.NewLearnerFixture(t)
	file := catalogtest.NewFile(l.Voter.RegisterCollection("data"), "a", 1)
	l.Voter.PublishFiles(file)
	stripeID := l.Voter.SaveFiles(file)
	grantCollection(t, l.Voter, "data", &pb.Grant{User: catalogtest.Bob.GetAddress()})
	l.WaitUntilCurrent()
	require.Equal(t, errcode.OK, l.GetFileCode(catalogtest.Bob, "data", catalogtest.Keys, file, 0))
	l.PauseGroups(t, raftgroup.GetIndexID(0), raftgroup.GetIndexID(1))
	l.Voter.DeleteFile(file.CollectionId, "a")
	require.Equal(t, errcode.Corrupt, l.GetFileCode(catalogtest.Bob, "data", catalogtest.Keys, file, 0))
	require.Empty(t, l.GetPackSeeds(catalogtest.Bob, "data", stripeID))
}

func TestLaggingDurabilityGroupDoesNotProlongACollectionReadersAccess(t *testing.T) {
	for _, withSnapshots := range []bool{false, true} {
		l := catalogtest.NewLearnerFixture(t)
		file := catalogtest.NewFile(l.Voter.RegisterCollection("data"), "a", 1)
		l.Voter.PublishFiles(file)
		stripeID := l.Voter.SaveFiles(file)
		archive := &pb.ArchiveVersionsCommand{Files: []*pb.FileVersion{file}, SnapshotId: 1}
		_, err := l.Voter.Stripes.ChangeSnapshots(file.CollectionId, &pb.SnapshotCommand{Command: &pb.SnapshotCommand_ArchiveVersions{ArchiveVersions: archive}})
		require.NoError(t, err)
		l.Voter.DeleteFile(file.CollectionId, "a")
		grantCollection(t, l.Voter, "data", &pb.Grant{User: catalogtest.Bob.GetAddress(), WithSnapshots: withSnapshots})
		l.WaitUntilCurrent()
		require.Equal(t, errcode.OK, l.GetFileCode(catalogtest.Bob, "data", catalogtest.Keys, file, 0))
		require.Equal(t, []uint64{stripeID}, l.GetPackSeeds(catalogtest.Bob, "data", stripeID))
		l.PauseGroups(t, raftgroup.Durability)
		// The deletion of the copy ends the access with snapshots, and the end of the archive that without.
		actions := []pb.CopyAction{pb.CopyAction_COPY_ACTION_RELEASE}
		if withSnapshots {
			actions = append(actions, pb.CopyAction_COPY_ACTION_DELETE)
		}
		for _, action := range actions {
			update := &pb.UpdateCopiesCommand{Action: action, Files: []*pb.FileVersion{file}, RetentionPeriodNs: 1, EndsArchive: true}
			_, err = l.Voter.Stripes.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: update}})
			require.NoError(t, err)
		}
		require.Equal(t, errcode.Corrupt, l.GetFileCode(catalogtest.Bob, "data", catalogtest.Keys, file, 0))
		require.Equal(t, errcode.Corrupt, l.GetFileCode(catalogtest.Bob, "data", catalogtest.Fragments, file, stripeID))
		require.Empty(t, l.GetPackSeeds(catalogtest.Bob, "data", stripeID))
	}
}

// The original may have been replaced while the collection was unpublished.
func TestCollectionReaderGetsNoArchivedVersionUntilARepublishHasScanned(t *testing.T) {
	f := catalogtest.NewFixture(t)
	file := catalogtest.NewFile(f.RegisterCollection("data"), "a", 1)
	f.PublishFiles(file)
	stripeID := f.SaveFiles(file)
	archive := &pb.ArchiveVersionsCommand{Files: []*pb.FileVersion{file}, SnapshotId: 1}
	_, err := f.Stripes.ChangeSnapshots(file.CollectionId, &pb.SnapshotCommand{Command: &pb.SnapshotCommand_ArchiveVersions{ArchiveVersions: archive}})
	require.NoError(t, err)
	grantCollection(t, f, "data", &pb.Grant{User: catalogtest.Bob.GetAddress()})
	_, err = f.ConnectClients(catalogtest.Alice).UnpublishCollection(f.Ctx, &pb.ChangeNameRequest{Name: "data"})
	require.NoError(t, err)
	f.RegisterCollection("data")
	publishPhase := func(phase pb.ScanPhase) {
		f.PublishBatches(&pb.ChangeBatch{CollectionId: file.CollectionId, Files: []*pb.FileVersion{catalogtest.NewFile(file.CollectionId, "b", 1)}, ScanPhase: &phase})
	}
	publishPhase(pb.ScanPhase_SCAN_PHASE_FILLING)
	require.Equal(t, errcode.Corrupt, f.GetFileCode(catalogtest.Bob, "data", catalogtest.Keys, file, 0))
	require.Empty(t, f.GetPackSeeds(catalogtest.Bob, "data", stripeID))
	f.PublishBatches(&pb.ChangeBatch{CollectionId: file.CollectionId, SkippedPaths: [][]byte{file.Path}, ScanPhase: pb.ScanPhase_SCAN_PHASE_COMPLETE.Enum()})
	require.Equal(t, errcode.Corrupt, f.GetFileCode(catalogtest.Bob, "data", catalogtest.Keys, file, 0))
	require.Empty(t, f.GetPackSeeds(catalogtest.Bob, "data", stripeID))
	publishPhase(pb.ScanPhase_SCAN_PHASE_COMPLETE)
	require.Equal(t, errcode.OK, f.GetFileCode(catalogtest.Bob, "data", catalogtest.Keys, file, 0))
}

// The replacement precedes the archive record here, so that the shard has no last hash, as under federation version 4.
func TestUnpublishKeepsAnUnrecordedReplacementInEffect(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	replaced, kept := catalogtest.NewFile(id, "a", 1), catalogtest.NewFile(id, "b", 1)
	f.PublishFiles(replaced, kept)
	f.SaveFiles(replaced, kept)
	f.PublishFiles(catalogtest.NewFile(id, "a", 2))
	archive := &pb.ArchiveVersionsCommand{Files: []*pb.FileVersion{replaced, kept}, SnapshotId: 1}
	_, err := f.Stripes.ChangeSnapshots(id, &pb.SnapshotCommand{Command: &pb.SnapshotCommand_ArchiveVersions{ArchiveVersions: archive}})
	require.NoError(t, err)
	grantCollection(t, f, "data", &pb.Grant{User: catalogtest.Bob.GetAddress()})
	_, err = f.ConnectClients(catalogtest.Alice).UnpublishCollection(f.Ctx, &pb.ChangeNameRequest{Name: "data"})
	require.NoError(t, err)
	f.RegisterCollection("data")
	f.PublishFiles(catalogtest.NewFile(id, "c", 1))
	require.Equal(t, errcode.Corrupt, f.GetFileCode(catalogtest.Bob, "data", catalogtest.Keys, replaced, 0))
	require.Equal(t, errcode.OK, f.GetFileCode(catalogtest.Bob, "data", catalogtest.Keys, kept, 0))
}
