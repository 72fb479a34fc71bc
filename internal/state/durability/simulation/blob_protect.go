package simulation

import (
	"fmt"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/index"
)

const snapshotPurpose = pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT

// protector saves one snapshot per session. It starts again once its writer has given up.
type protector struct {
	writer
	stageID  uint64
	isStaged bool
	// uploads are the unsaved files. The first items of them have a record in the next stripe.
	uploads []*upload
	items   []*pb.PackItem
}

// changeSource renames, duplicates, edits, deletes or creates a file. The numbers are few, so content recurs.
func (b *blobWorkload) changeSource() {
	path, otherPath := blobPaths[b.random.IntN(len(blobPaths))], blobPaths[b.random.IntN(len(blobPaths))]
	changed, exists := b.source[path]
	switch choice := b.random.IntN(10); {
	case !exists:
		b.source[path] = fileContent{isSmall: choice < 3}
	case choice == 0:
		delete(b.source, path)
	case choice == 1:
		delete(b.source, path)
		b.source[otherPath] = changed
	case choice == 2:
		b.source[otherPath] = changed
	case changed.isSmall:
		changed.blocks[0][0] = b.random.IntN(8)
		b.source[path] = changed
	default:
		changed.blocks[b.random.IntN(pageCount)][b.random.IntN(pageWidth)] = b.random.IntN(3)
		b.source[path] = changed
	}
}

func (b *blobWorkload) callSnapshots(current *writer, command *pb.SnapshotCommand, done func(*pb.SnapshotResult)) {
	command.CollectionId = blobCollectionID
	b.callCore(current, &pb.DurabilityCommand{Command: &pb.DurabilityCommand_Snapshot{Snapshot: command}},
		func(result *pb.DurabilityResult) { done(result.Snapshot) })
}

func (b *blobWorkload) stepProtector(p *protector) {
	switch {
	case b.stepCount < p.waitUntilStep:
	case p.sessionID == 0 || b.random.IntN(100) == 0:
		*p = protector{}
		// A protect that begins aborts the stage of the other, so that must be rare enough for some to commit.
		if b.random.IntN(12) == 0 {
			p.sessionID = b.newID()
		}
	case p.stageID == 0:
		b.openStage(p)
	case !p.isStaged:
		b.stageTree(p)
	case len(p.uploads) == 0:
		b.commitStage(p)
	case p.stripe == nil:
		b.startUploads(p)
	case slices.Contains(p.acknowledgements, nil):
		b.uploadGroups(&p.writer)
	default:
		b.commitRecords(p)
	}
}

func (b *blobWorkload) openStage(p *protector) {
	request := &pb.OpenStageRequest{RequestId: fmt.Append(nil, p.sessionID)}
	b.callSnapshots(&p.writer, &pb.SnapshotCommand{Command: &pb.SnapshotCommand_OpenStage{OpenStage: request}}, func(result *pb.SnapshotResult) {
		for range b.random.IntN(5) {
			b.changeSource()
		}
		p.stageID = result.Opened.StageId
		b.treeByStage[p.stageID] = maps.Clone(b.source)
	})
}

func (b *blobWorkload) stageTree(p *protector) {
	tree, view, linkableCount := b.treeByStage[p.stageID], b.log.GetCurrentView(), 0
	var batch contentstate.EntryBatch
	for _, path := range blobPaths {
		var entry contentstate.TreeEntry
		if fileContent, exists := tree[path]; exists {
			file := fileContent.newFile(path)
			entry = contentstate.AppendTreeEntry(nil, index.AppendVersion(nil, file), false)
			if requireValue(contentstate.GetCopy(view, blobCollectionID, file.Path, file.Hash)) == nil {
				linkableCount++
			}
		}
		batch.AddEntry([]byte(path), entry)
	}
	entries := &pb.StageEntriesCommand{StageId: p.stageID, PackedEntries: batch.Packed}
	b.callSnapshots(&p.writer, &pb.SnapshotCommand{Command: &pb.SnapshotCommand_StageEntries{StageEntries: entries}}, func(result *pb.SnapshotResult) {
		p.isStaged = true
		for _, entryIndex := range result.PendingIndexes {
			path := blobPaths[entryIndex]
			p.uploads = append(p.uploads, &upload{file: tree[path].newFile(path), content: tree[path]})
		}
		if !result.IsAborted && linkableCount > len(p.uploads) {
			b.Counts["blob: linked by a stage"]++
		}
	})
}

// startUploads links the first file, or reserves a stripe for the next records of up to three.
func (b *blobWorkload) startUploads(p *protector) {
	for _, u := range p.uploads {
		if !u.isPlanned {
			b.planUpload(b.log.GetStaleView(), u)
		}
	}
	if u := p.uploads[0]; u.isLinked {
		request := &pb.LinkCopiesRequest{Files: []*pb.FileVersion{u.file}, Purpose: snapshotPurpose}
		b.callCore(&p.writer, contentstate.NewLinkCommand(blobCollectionID, region, request), func(result *pb.DurabilityResult) {
			if u.isLinked = len(result.RefusedIndexes) == 0; u.isLinked {
				b.Counts["blob: linked by a session"]++
				p.uploads = p.uploads[1:]
			}
		})
		return
	}
	stripe := &pb.Stripe{FormatVersion: blob.FormatVersion, CollectionId: blobCollectionID, Region: region}
	p.items = nil
	for _, u := range p.uploads[:min(len(p.uploads), 1+b.random.IntN(3))] {
		u.encodeRecord(b.random.IntN(3) > 0)
		u.item.Extent.Offset, p.items = stripe.PayloadSize, append(p.items, u.item)
		stripe.PayloadSize += uint64(u.item.Record.Size)
	}
	command := &pb.ReserveStripesCommand{RequestId: fmt.Append(nil, b.newID()), Stripes: []*pb.Stripe{stripe}, Purpose: snapshotPurpose}
	b.reservePlanned(&p.writer, command, func() {
		for _, u := range p.uploads[:len(p.items)] {
			b.sealRecord(u, p.stripe.Id)
		}
	})
}

func (b *blobWorkload) commitRecords(p *protector) {
	b.commitItems(&p.writer, p.items, func(result *pb.DurabilityResult) {
		for _, itemIndex := range result.RefusedIndexes {
			b.Counts["blob: reuse refused"]++
			p.items[itemIndex].Abandoned = true
		}
		if len(result.RefusedIndexes) == 0 {
			p.stripe = nil
			p.uploads = slices.DeleteFunc(p.uploads, func(u *upload) bool { return slices.Contains(p.items, u.item) && b.finishRecord(u) })
		}
	})
}

func (b *blobWorkload) commitStage(p *protector) {
	b.callSnapshots(&p.writer, &pb.SnapshotCommand{Command: &pb.SnapshotCommand_CommitStage{CommitStage: p.stageID}}, func(result *pb.SnapshotResult) {
		b.Counts["blob: snapshot committed"] += len(result.Snapshots)
		b.proposeCommand(&pb.DurabilityCommand{
			SessionId: p.sessionID, PublisherId: durabilitytest.PublisherID,
			Command: &pb.DurabilityCommand_EndSession{EndSession: &pb.EndSessionCommand{}},
		}, nil)
		*p = protector{}
	})
}
