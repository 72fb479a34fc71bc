package durability_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	collectionID = 7
	sessionID    = 42
)

// fixture is a durability group in memory.
type fixture struct {
	*durabilitytest.Driver
	t     require.TestingT
	state *kv.Memory
}

func newFixture(t require.TestingT, siteCount, diskCount int) *fixture {
	state := kv.NewMemory()
	f := &fixture{Driver: durabilitytest.NewMemoryDriver(state), t: t, state: state}
	require.NoError(t, f.AddSites(siteCount, diskCount))
	return f
}

func newFile(path string, size uint64) *pb.FileVersion {
	hash := content.Sum(fmt.Append(nil, path, size))
	return &pb.FileVersion{CollectionId: collectionID, Path: []byte(path), Hash: hash[:], Size: size, Mode: 0o644, MtimeNs: 1e18}
}

func (f *fixture) loadTable() *keyspace.SiteTable {
	table, err := keyspace.LoadSiteTable(f.state)
	require.NoError(f.t, err)
	return table
}

func (f *fixture) getUsedBytes() (usedBytes uint64) {
	for _, site := range f.loadTable().Sites {
		usedBytes += site.UsedBytes
	}
	return usedBytes
}

func (f *fixture) getCopy(file *pb.FileVersion) *pb.DurableCopy {
	durableCopy, err := contentstate.GetCopy(f.state, file.CollectionId, file.Path, file.Hash)
	require.NoError(f.t, err)
	return durableCopy
}

func (f *fixture) getStripe(stripeID uint64) *pb.Stripe {
	stripe, err := stripestate.GetStripe(f.state, stripeID)
	require.NoError(f.t, err)
	return stripe
}

func (f *fixture) requireApplied(command *pb.DurabilityCommand) *pb.DurabilityResult {
	result, err := f.Execute(command)
	require.NoError(f.t, err)
	return result
}

func (f *fixture) requireRejected(command *pb.DurabilityCommand, code errcode.Code, text string) {
	before := dumpState(f.state)
	_, err := f.Execute(command)
	require.ErrorContains(f.t, err, text)
	require.Equal(f.t, code, errcode.Get(err), err.Error())
	require.Equal(f.t, before, dumpState(f.state))
}

func dumpState(reader kv.Reader) content.Hash {
	var dump []byte
	_ = kv.ScanRange(reader, nil, nil, func(key, value []byte) error {
		dump = append(append(dump, key...), value...)
		return nil
	})
	return content.Sum(dump)
}

// reserveFiles reserves a stripe for files and returns it with its commit.
func (f *fixture) reserveFiles(files ...*pb.FileVersion) (*pb.Stripe, *pb.DurabilityCommand) {
	items, payloadSize := durabilitytest.NewItems(files...)
	stripe, err := f.ReserveStripe(sessionID, collectionID, payloadSize)
	require.NoError(f.t, err)
	return stripe, durabilitytest.NewCommitCommand(stripe, items)
}

func (f *fixture) commitExtent(file *pb.FileVersion, firstBlock, blockCount uint64) *pb.Stripe {
	stripe, err := f.ReserveStripe(sessionID, collectionID, pack.GetRecordSize(file.Size, firstBlock, blockCount))
	require.NoError(f.t, err)
	f.requireApplied(durabilitytest.NewCommitCommand(stripe, []*pb.PackItem{{File: file, Extent: &pb.Extent{FirstBlock: firstBlock, BlockCount: blockCount}}}))
	return stripe
}

func (f *fixture) setSiteState(siteName string, state pb.SiteState) {
	f.Registry.Sites[slices.IndexFunc(f.Registry.Sites, func(site *pb.Site) bool { return site.Name == siteName })].State = state
	require.NoError(f.t, f.SyncSites())
}

func (f *fixture) setDiskFailed(siteName string, diskID uint64, failed bool) {
	store := f.loadTable().GetStore(siteName, durabilitytest.StoreName)
	placement.GetDisk(store, diskID).Failed = failed
	require.NoError(f.t, f.UpdateStore(siteName, store))
}

func (f *fixture) listDeletions(siteName string) []*pb.FragmentDeletion {
	deletions, err := stripestate.ListDeletions(f.state, f.loadTable().GetStore(siteName, durabilitytest.StoreName), stripestate.MaxDeletionBatchSize)
	require.NoError(f.t, err)
	return deletions
}

func newConfirmCommand(siteName string, deletions []*pb.FragmentDeletion) *pb.DurabilityCommand {
	return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_ConfirmDeletions{
		ConfirmDeletions: &pb.ConfirmDeletionsCommand{Site: siteName, Store: durabilitytest.StoreName, Deletions: deletions},
	}}
}

func newAbortCommand(stripe *pb.Stripe) *pb.DurabilityCommand {
	return &pb.DurabilityCommand{SessionId: stripe.SessionId, Command: &pb.DurabilityCommand_AbortStripe{AbortStripe: &pb.AbortStripeCommand{StripeId: stripe.Id}}}
}

func newReassignCommand(stripe *pb.Stripe, groupIndex int, target *pb.Group) *pb.DurabilityCommand {
	target = proto.CloneOf(target)
	target.Generation = stripe.Groups[groupIndex].Generation
	return &pb.DurabilityCommand{SessionId: stripe.SessionId, Command: &pb.DurabilityCommand_ReassignGroups{ReassignGroups: &pb.ReassignGroupsCommand{
		StripeId: stripe.Id, Placements: []*pb.GroupPlacement{{GroupIndex: uint32(groupIndex), Group: target}},
	}}}
}

func (f *fixture) reassignGroup(stripe *pb.Stripe, groupIndex int) *pb.Stripe {
	planner := placement.Planner{Table: f.loadTable(), Random: f.Random}
	target, err := planner.PlanReassignment(stripe, groupIndex)
	require.NoError(f.t, err)
	return f.requireApplied(newReassignCommand(stripe, groupIndex, target)).Stripes[0]
}

func TestCommitSavesFilesAndIsIdempotent(t *testing.T) {
	f := newFixture(t, 14, 10)
	files := []*pb.FileVersion{newFile("a", 0), newFile("a\n\xff", 1), newFile("a/b", content.BlockSize+1)}
	stripe, commit := f.reserveFiles(files...)
	require.Nil(t, f.getCopy(files[0]))
	require.Empty(t, f.requireApplied(commit).StaleGroupIndexes)
	before := dumpState(f.state)
	f.requireApplied(commit)
	require.Equal(t, before, dumpState(f.state))
	f.requireRejected(newAbortCommand(stripe), errcode.Conflict, "already committed")
	commit.GetCommitStripe().FragmentHashes[89] = make([]byte, 32)
	f.requireRejected(commit, errcode.Conflict, "other fragment hashes")
	require.NoError(t, f.EndSession(sessionID))

	cursor, err := contentstate.NewCopyCursor(f.state, collectionID)
	require.NoError(t, err)
	defer cursor.Close()
	for i, valid := 0, cursor.Seek(nil); valid || i < len(files); i, valid = i+1, cursor.Next() {
		durableCopy, err := cursor.GetCopy()
		require.NoError(t, err)
		require.True(t, proto.Equal(files[i], durableCopy.File), "%v", durableCopy)
		require.Equal(t, stripe.Id, durableCopy.Extents[0].StripeId)
	}
	require.True(t, cursor.Seek([]byte("a\x00")))
	path, _ := cursor.GetVersion()
	require.Equal(t, files[1].Path, path)
	require.EqualValues(t, 3, f.getStripe(stripe.Id).ReferenceCount)
}

func TestCommitFindsExistingCopiesInAnyOrder(t *testing.T) {
	for _, test := range []struct {
		paths        string // one letter for each file
		newFileCount uint64
	}{{"ace", 3}, {"bc", 1}, {"ade", 2}, {"aef", 2}, {"eda", 2}, {"aa", 1}} {
		f := newFixture(t, 14, 10)
		first, commit := f.reserveFiles(newFile("b", 1), newFile("d", 1), newFile("f", 1))
		f.requireApplied(commit)
		var files []*pb.FileVersion
		for _, path := range test.paths {
			files = append(files, newFile(string(path), 1))
		}
		second, commit := f.reserveFiles(files...)
		f.requireApplied(commit)
		require.EqualValues(t, 3, f.getStripe(first.Id).ReferenceCount, test.paths)
		require.Equal(t, test.newFileCount, f.getStripe(second.Id).ReferenceCount, test.paths)
	}
}

func TestFileIsSavedOnlyWhenAllItsStripesAre(t *testing.T) {
	f := newFixture(t, 5, 2)
	file := newFile("large", 9*content.BlockSize+5)
	last, overlapping, first := f.commitExtent(file, 7, 3), f.commitExtent(file, 0, 5), f.commitExtent(file, 0, 4)
	require.Nil(t, f.getCopy(file), "12 blocks are committed, but blocks 5 and 6 are not")
	middle := f.commitExtent(file, 4, 3)
	var stripeIDs []uint64
	for _, extent := range f.getCopy(file).Extents {
		stripeIDs = append(stripeIDs, extent.StripeId)
	}
	require.Equal(t, []uint64{first.Id, middle.Id, last.Id}, stripeIDs)
	require.NoError(t, f.EndSession(sessionID))
	require.Nil(t, f.getStripe(overlapping.Id))
	require.NotNil(t, f.getStripe(last.Id))
}

func TestSessionEndReleasesWhatNoSavedFileUses(t *testing.T) {
	f := newFixture(t, 5, 2)
	saved, err := f.SaveFiles(newFile("saved", 10))
	require.NoError(t, err)
	usedBytes := f.getUsedBytes()

	large := newFile("large", 4*content.BlockSize)
	f.commitExtent(large, 0, 2)
	_, duplicate := f.reserveFiles(newFile("saved", 10))
	f.requireApplied(duplicate)
	items, payloadSize := durabilitytest.NewItems(newFile("changed", 10))
	items[0].Abandoned = true
	abandoned, err := f.ReserveStripe(sessionID, collectionID, payloadSize)
	require.NoError(t, err)
	f.requireApplied(durabilitytest.NewCommitCommand(abandoned, items))
	_, late := f.reserveFiles(newFile("late", 10))
	require.NoError(t, f.EndSession(sessionID))
	require.NoError(t, f.EndSession(sessionID))

	require.Equal(t, usedBytes, f.getUsedBytes())
	require.Equal(t, saved.Id, f.getCopy(newFile("saved", 10)).Extents[0].StripeId)
	require.Nil(t, f.getCopy(items[0].File))
	f.requireRejected(late, errcode.Conflict, "ended or expired")
	reservation, err := f.PlanReservation(f.state, sessionID, collectionID, 100)
	require.NoError(t, err)
	f.requireRejected(reservation, errcode.Conflict, "ended or expired")
	deletionCount := 0
	for _, site := range f.Registry.Sites {
		deletionCount += len(f.listDeletions(site.Name))
	}
	require.Equal(t, 4*4*2, deletionCount)
}

func TestExpiryLosesToALaterRenewal(t *testing.T) {
	f := newFixture(t, 5, 2)
	stripe, commit := f.reserveFiles(newFile("a", 1))
	newExpiry := func() (command *pb.DurabilityCommand) {
		require.NoError(t, contentstate.ScanSessions(f.state, func(id uint64, session *pb.ProtectSession) error {
			command = &pb.DurabilityCommand{SessionId: id, PublisherId: 99, Command: &pb.DurabilityCommand_EndSession{
				EndSession: &pb.EndSessionCommand{ExpiredRenewalIndex: session.RenewalIndex},
			}}
			return nil
		}))
		return command
	}
	outdated := newExpiry()
	f.requireApplied(&pb.DurabilityCommand{SessionId: sessionID, Command: &pb.DurabilityCommand_RenewSession{RenewSession: &pb.RenewSessionCommand{}}})
	f.requireApplied(outdated)
	require.NotNil(t, f.getStripe(stripe.Id))
	f.requireApplied(newExpiry())
	f.requireRejected(commit, errcode.Conflict, "ended or expired")
	require.Zero(t, f.getUsedBytes())
}

func TestAbortedStripeNeverCommits(t *testing.T) {
	f := newFixture(t, 5, 2)
	stripe, commit := f.reserveFiles(newFile("a", 1))
	foreign := newAbortCommand(stripe)
	foreign.PublisherId = 2
	f.requireRejected(foreign, errcode.Denied, "another publisher")
	foreign.SessionId++
	f.requireRejected(foreign, errcode.Denied, "another protect session")
	f.requireApplied(newAbortCommand(stripe))
	f.requireApplied(newAbortCommand(stripe))
	f.requireRejected(commit, errcode.Conflict, "was aborted")
	require.Zero(t, f.getUsedBytes())
}

func TestCommitNeedsCurrentAcknowledgements(t *testing.T) {
	f := newFixture(t, 14, 10)
	file := newFile("a", 1)
	stripe, commit := f.reserveFiles(file)
	f.reassignGroup(stripe, 0)
	f.setSiteState(stripe.Groups[1].Site, pb.SiteState_SITE_STATE_UNREACHABLE)
	f.setDiskFailed(stripe.Groups[2].Site, stripe.Groups[2].Fragments[8].DiskId, true)
	require.NoError(t, f.UpdateStore(stripe.Groups[3].Site, &pb.StorageStore{Name: durabilitytest.StoreName, Down: true}))
	acknowledgements := commit.GetCommitStripe().Acknowledgements
	acknowledgements[4].Fragments[0].Hash = make([]byte, 32)
	acknowledgements[5].StripeId++
	before := dumpState(f.state)
	require.Equal(t, []uint32{0, 1, 2, 3, 4, 5}, f.requireApplied(commit).StaleGroupIndexes)
	require.Equal(t, before, dumpState(f.state))
	acknowledgements[9] = acknowledgements[8]
	f.requireRejected(commit, errcode.Invalid, "group 9 of stripe 1 has no acknowledgement")
}

func TestCommitRejectsBadItems(t *testing.T) {
	f := newFixture(t, 5, 2)
	for text, change := range map[string]func([]*pb.PackItem) []*pb.PackItem{
		"empty or malformed": func([]*pb.PackItem) []*pb.PackItem { return nil },
		"unused":             func(items []*pb.PackItem) []*pb.PackItem { return append(items, items[0]) },
		"exceeds its 1 blocks": func(items []*pb.PackItem) []*pb.PackItem {
			items[0].Extent.BlockCount++
			return items
		},
		"path": func(items []*pb.PackItem) []*pb.PackItem {
			items[0].File.Path = []byte("a\x00b")
			return items
		},
		"mode 04755": func(items []*pb.PackItem) []*pb.PackItem {
			items[0].File.Mode = 0o4755
			return items
		},
	} {
		items, payloadSize := durabilitytest.NewItems(newFile("a", 1))
		stripe, err := f.ReserveStripe(sessionID, collectionID, payloadSize)
		require.NoError(t, err)
		f.requireRejected(durabilitytest.NewCommitCommand(stripe, change(items)), errcode.Invalid, text)
	}
}

func TestStalePlanIsValidatedAgainstTheCommittedTable(t *testing.T) {
	f := newFixture(t, 5, 2)
	for _, site := range f.Registry.Sites {
		site.PledgeBytes = 10 << 20
	}
	require.NoError(t, f.SyncSites())
	stale := f.state.Clone()
	planReservation := func(requestID string) *pb.DurabilityCommand {
		command, err := f.PlanReservation(stale, sessionID, collectionID, 4<<20)
		require.NoError(t, err)
		command.GetReserveStripes().RequestId = []byte(requestID)
		return command
	}
	first := f.requireApplied(planReservation("first")).Stripes[0]
	require.True(t, proto.Equal(first, f.requireApplied(planReservation("first")).Stripes[0]))
	f.requireRejected(planReservation("second"), errcode.Placement, "pledged bytes")

	f.requireApplied(newAbortCommand(first))
	command := planReservation("third")
	f.setSiteState(command.GetReserveStripes().Stripes[0].Groups[0].Site, pb.SiteState_SITE_STATE_AWAY)
	f.requireRejected(command, errcode.Placement, "does not accept new fragments")
}

func TestSiteIsIneligibleUntilItConfirmsDeletion(t *testing.T) {
	f := newFixture(t, 14, 10)
	original, _ := f.reserveFiles(newFile("a", 1))
	vacated := original.Groups[0]
	stripe := f.reassignGroup(original, 0)
	f.requireRejected(newReassignCommand(original, 0, vacated), errcode.Conflict, "has generation")
	move := newReassignCommand(stripe, 1, vacated)
	f.requireRejected(move, errcode.Placement, "has not confirmed the deletion")

	f.setDiskFailed(vacated.Site, vacated.Fragments[0].DiskId, true)
	require.Len(t, f.listDeletions(vacated.Site), 8)
	f.requireApplied(newConfirmCommand(vacated.Site, f.listDeletions(vacated.Site)))
	f.setDiskFailed(vacated.Site, vacated.Fragments[0].DiskId, false)
	f.requireRejected(move, errcode.Placement, "has not confirmed the deletion")

	earlier := f.listDeletions(vacated.Site)
	earlier[0].LogIndex--
	f.requireApplied(newConfirmCommand(vacated.Site, earlier))
	f.requireRejected(move, errcode.Placement, "has not confirmed the deletion")

	f.requireApplied(newConfirmCommand(vacated.Site, f.listDeletions(vacated.Site)))
	require.Equal(t, vacated.Site, f.requireApplied(move).Stripes[0].Groups[1].Site)
}

func TestNewerFormatIsRefused(t *testing.T) {
	command, err := proto.Marshal(&pb.DurabilityCommand{FormatVersion: keyspace.GetFormatVersion(version.Supported) + 1})
	require.NoError(t, err)
	_, err = durability.Apply(kv.NewMemory(), kv.LogEntry{Index: 1, Command: command})
	require.ErrorContains(t, err, "format version")
	require.Equal(t, errcode.Other, errcode.Get(err), "the replica must stop, not reject")

	state := kv.NewMemory()
	require.NoError(t, kv.SetMessage(state, []byte("h"), &pb.DurabilityHeader{FormatVersion: keyspace.GetFormatVersion(version.Supported) + 1}))
	_, err = keyspace.LoadSiteTable(state)
	require.ErrorContains(t, err, "format version")
}

// A command of any bytes is applied or rejected, and a rejection writes nothing.
func FuzzApply(f *testing.F) {
	base := newFixture(f, 5, 2)
	stripe, commit := base.reserveFiles(newFile("a", 1), newFile("ab", 2))
	reservation, err := base.PlanReservation(base.state, sessionID, collectionID, 1000)
	require.NoError(f, err)
	for _, command := range []*pb.DurabilityCommand{commit, reservation, newAbortCommand(stripe), newReassignCommand(stripe, 0, stripe.Groups[1])} {
		command.PublisherId = durabilitytest.PublisherID
		encoded, err := proto.Marshal(command)
		require.NoError(f, err)
		f.Add(encoded)
	}
	before := dumpState(base.state)
	f.Fuzz(func(t *testing.T, command []byte) {
		state := base.state.Clone()
		if _, err := durability.Apply(state, kv.LogEntry{Index: 1000, Command: command}); err != nil {
			require.Equal(t, before, dumpState(state))
			require.True(t, errcode.Get(err) != errcode.Other || bytes.Contains([]byte(err.Error()), []byte("format version")), err.Error())
		}
	})
}

func BenchmarkCommitSmallFiles(b *testing.B) {
	b.Run("format 1", func(b *testing.B) { benchmarkCommit(b, false) })
	b.Run("format 2", func(b *testing.B) { benchmarkCommit(b, true) })
}

func benchmarkCommit(b *testing.B, hasBlobs bool) {
	f := newRegionFixture(b, version.V2)
	files := make([]*pb.FileVersion, pack.MaxItemCount)
	for i := range files {
		files[i] = newFile(fmt.Sprintf("experiment/run-%03d/sample-%05d.csv", i/100, i), 8<<10)
	}
	items, _ := durabilitytest.NewItems(files...)
	stripe := f.requireApplied(f.planUpload(wideRegion, files...)).Stripes[0]
	if hasBlobs {
		for i, file := range files {
			items[i] = durabilitytest.NewBlobItem(file, 0)
		}
		stripe = blobFixture{f}.reserveRecords(sessionID, wideRegion, items...)
	}
	commit := durabilitytest.NewCommitCommand(stripe, items)
	commit.PublisherId = durabilitytest.PublisherID
	encoded, err := proto.Marshal(commit)
	require.NoError(b, err)
	for b.Loop() {
		if _, err := durability.Apply(f.state.Clone(), kv.LogEntry{Index: 1000, Version: version.V2, Command: encoded}); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(encoded))/float64(len(files)), "log-B/file")
	b.ReportMetric(float64(proto.Size(&pb.CommitStripeRequest{Items: items}))/float64(len(files)), "protobuf-B/file")
}
