package catalog

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/copystate"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/index"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// copyFixture has the collection "data" with one file.
type copyFixture struct {
	*catalogtest.Fixture
	file       *pb.FileVersion
	stageCount byte
}

func newCopyFixture(t *testing.T) *copyFixture {
	f := &copyFixture{Fixture: catalogtest.NewFixture(t)}
	f.file = catalogtest.NewFile(f.RegisterCollection("data"), "file", 1)
	f.PublishFiles(f.file)
	return f
}

func (f *copyFixture) applyCommand(command *pb.DurabilityCommand) {
	_, err := f.Stripes.Execute(command)
	require.NoError(f.T, err)
}

func (f *copyFixture) changeSnapshots(commands ...*pb.SnapshotCommand) *pb.SnapshotResult {
	result, err := f.Stripes.ChangeSnapshots(f.file.CollectionId, commands...)
	require.NoError(f.T, err)
	return result
}

func (f *copyFixture) uploadFile(purpose pb.SessionPurpose) *pb.Stripe {
	item := durabilitytest.NewBlobItem(f.file, 0)
	stripe, err := f.Stripes.ReserveRecords(uint64(purpose), purpose, "", item)
	require.NoError(f.T, err)
	f.applyCommand(durabilitytest.NewCommitCommand(stripe, []*pb.PackItem{item}))
	return stripe
}

// commitEntry commits a snapshot that has entry at the path of the file.
func (f *copyFixture) commitEntry(entry contentstate.TreeEntry) {
	f.stageCount++
	opening := &pb.SnapshotCommand_OpenStage{OpenStage: &pb.OpenStageRequest{RequestId: []byte{f.stageCount}}}
	var batch contentstate.EntryBatch
	batch.AddEntry(f.file.Path, entry)
	entries := &pb.StageEntriesCommand{StageId: f.changeSnapshots(&pb.SnapshotCommand{Command: opening}).Opened.StageId, PackedEntries: batch.Packed}
	f.changeSnapshots(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_StageEntries{StageEntries: entries}},
		&pb.SnapshotCommand{Command: &pb.SnapshotCommand_CommitStage{CommitStage: entries.StageId}})
}

func (f *copyFixture) saveFile() *pb.Stripe {
	stripe := f.uploadFile(pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT)
	f.commitEntry(contentstate.AppendTreeEntry(nil, index.AppendVersion(nil, f.file), false))
	return stripe
}

// pruneFile leaves the file only in a pruned snapshot, after a query that fills the cache of totals.
func (f *copyFixture) pruneFile(retentionPeriod time.Duration) {
	f.saveFile()
	f.commitEntry(nil)
	require.EqualValues(f.T, 1, f.getTotals().DurableFileCount)
	prune := &pb.PruneSnapshotsCommand{Rules: &pb.PruneRules{KeepLastCount: 1}, RetentionPeriodNs: int64(retentionPeriod)}
	f.changeSnapshots(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_PruneSnapshots{PruneSnapshots: prune}})
	require.Zero(f.T, f.getTotals().DurableFileCount)
}

func (f *copyFixture) releaseFile() {
	f.applyCommand(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: &pb.UpdateCopiesCommand{
		Action: pb.CopyAction_COPY_ACTION_RELEASE, Files: []*pb.FileVersion{f.file}, RetentionPeriodNs: int64(time.Hour),
	}}})
}

func (f *copyFixture) getTotals() *pb.Totals {
	pages, err := f.ConnectClients(catalogtest.Alice).GetTotals(f.Ctx, &pb.TotalsRequest{Name: "data", Paths: [][]byte{nil}})
	require.NoError(f.T, err)
	page, err := pages.Recv()
	require.NoError(f.T, err)
	return page.Totals[0]
}

func (f *copyFixture) tagProject() error {
	connection, err := f.Federation.NewDialer(catalogtest.Alice).GetConnection(f.Target, "")
	require.NoError(f.T, err)
	progress, err := pb.NewTagsClient(connection).HoldProject(f.Ctx, &pb.HoldProjectRequest{Project: "study", Tag: "v1"})
	for err == nil {
		_, err = progress.Recv()
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func TestEveryQueryAgreesOnTheStateOfACopy(t *testing.T) {
	for name, test := range map[string]struct {
		expected copystate.State
		prepare  func(*copyFixture)
	}{
		"saved":      {copystate.Saved, func(f *copyFixture) { f.saveFile() }},
		"absent":     {copystate.Absent, func(*copyFixture) {}},
		"unverified": {copystate.Unverified, func(f *copyFixture) { f.uploadFile(pb.SessionPurpose_SESSION_PURPOSE_PROJECT) }},
		"unstable": {copystate.Unstable, func(f *copyFixture) {
			f.uploadFile(pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT)
			f.commitEntry(contentstate.NewUnstableEntry(index.AppendVersion(nil, f.file), 0))
		}},
		"unprotected": {copystate.Released, func(f *copyFixture) {
			f.saveFile()
			f.releaseFile()
		}},
		"pruned": {copystate.Released, func(f *copyFixture) { f.pruneFile(time.Hour) }},
		"pruned and undone": {copystate.Saved, func(f *copyFixture) {
			f.pruneFile(time.Hour)
			f.changeSnapshots(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_UndoPrunes{UndoPrunes: &pb.Empty{}}})
		}},
		"pruned and pinned": {copystate.Saved, func(f *copyFixture) {
			f.pruneFile(time.Hour)
			f.ShareFiles("other", "data")
		}},
		"pruned and marked without a pin": {copystate.Released, func(f *copyFixture) {
			f.pruneFile(time.Hour)
			marks := &pb.MarkProjectItemsCommand{Files: []*pb.FileVersion{f.file}, HasProjectItem: true}
			f.changeSnapshots(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_MarkProjectItems{MarkProjectItems: marks}})
		}},
		"lost": {copystate.Lost, func(f *copyFixture) {
			stripe := f.saveFile()
			for i, group := range stripe.Groups[:placement.ParityGroupCount+1] {
				f.applyCommand(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ReportDamage{ReportDamage: &pb.ReportDamageCommand{
					Site: group.Site, Store: group.Store,
					Groups: []*pb.DamagedGroup{{StripeId: stripe.Id, GroupIndex: uint32(i), Generation: group.Generation}},
				}}})
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newCopyFixture(t)
			test.prepare(f)
			catalog, isSaved := f.ConnectClients(catalogtest.Alice), test.expected == copystate.Saved

			stat, err := catalog.Stat(f.Ctx, &pb.StatRequest{Name: "data", Path: f.file.Path})
			require.NoError(t, err)
			require.Equal(t, test.expected, copystate.ClassifyEntry(stat.Entry), "stat")

			listing, err := catalog.List(f.Ctx, &pb.ListRequest{Name: "data"})
			require.NoError(t, err)
			listed, err := listing.Recv()
			require.NoError(t, err)
			require.Equal(t, test.expected, copystate.ClassifyEntry(listed.Entries[0]), "ls")

			fetch, err := catalog.ResolveFetch(f.Ctx, &pb.ResolveFetchRequest{Name: "data", ChecksUnstable: true, IncludesCopyState: true})
			require.NoError(t, err)
			fetched, err := fetch.Recv()
			require.NoError(t, err)
			require.Equal(t, test.expected, copystate.ClassifyEntry(fetched.Entries[0]), "verify")

			unprotected, err := f.ListEntries(catalogtest.Alice,
				&pb.ListRequest{Name: "data", Recursive: true, Prefilter: &pb.ListPrefilter{OmitsDurable: true}})
			require.NoError(t, err)
			require.Equal(t, isSaved, len(unprotected) == 0, "find --unprotected")

			totals := f.getTotals()
			require.Equal(t, isSaved, totals.DurableFileCount == 1, "du")
			require.Equal(t, test.expected == copystate.Lost, totals.LostFileCount == 1, "du")

			// The project's own item ends the release by a prune.
			f.ShareFiles("study", "data")
			if isSaved || test.expected == copystate.Released && name != "unprotected" {
				require.NoError(t, f.tagProject())
			} else {
				catalogtest.RequireCode(t, errcode.Denied, f.tagProject())
			}
		})
	}
}

func TestSnapshot0HasACopyThatOutlivesItsSnapshots(t *testing.T) {
	for name, keepCopy := range map[string]func(*copyFixture){
		"tag": func(f *copyFixture) {
			f.ShareFiles("study", "data")
			require.NoError(f.T, f.tagProject())
		},
		"unprotect": (*copyFixture).releaseFile,
	} {
		t.Run(name, func(t *testing.T) {
			f := newCopyFixture(t)
			f.pruneFile(time.Nanosecond)
			keepCopy(f)
			require.NoError(t, f.Stripes.SweepFile(f.file))
			stat, err := f.ConnectClients(catalogtest.Alice).Stat(f.Ctx, &pb.StatRequest{Name: "data", Path: f.file.Path})
			require.NoError(t, err)
			for _, atNanos := range []int64{0, stat.Entry.ProtectedNs} {
				entries, err := f.ResolveFetch(catalogtest.Alice, &pb.ResolveFetchRequest{Name: "data", SnapshotId: new(uint64), AtNs: atNanos})
				require.NoError(t, err)
				require.Equal(t, []string{"file=1 durable"}, entries)
			}
			// A time alone selects a tree that the collection had, and that time precedes the first snapshot.
			entries, _ := f.ResolveFetch(catalogtest.Alice, &pb.ResolveFetchRequest{Name: "data", AtNs: stat.Entry.ProtectedNs})
			require.Empty(t, entries)
		})
	}
}
