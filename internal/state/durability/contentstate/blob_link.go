package contentstate

import (
	"errors"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// NewLinkCommand returns the command that saves files, which belong to CollectionID, with existing blobs.
func NewLinkCommand(collectionID uint64, collectionRegion string, request *pb.LinkCopiesRequest) *pb.DurabilityCommand {
	items := make([]*pb.PackItem, len(request.Files))
	for i, file := range request.Files {
		items[i] = &pb.PackItem{File: file}
	}
	link := &pb.LinkCopiesCommand{
		Items: stripestate.EncodeItems(collectionID, items), RetainUntilNs: request.RetainUntilNs, Purpose: request.Purpose,
		CollectionRegion: collectionRegion, UnstablePaths: request.UnstablePaths,
	}
	return &pb.DurabilityCommand{SessionId: request.SessionId, Command: &pb.DurabilityCommand_LinkCopies{LinkCopies: link}}
}

func parseLinkedFiles(encoded []byte) (files []*pb.FileVersion, _ error) {
	err := stripestate.DecodeItems(encoded, 0, func(item *pb.PackItem) error {
		files = append(files, item.File)
		return checkItemFile(item.File, files[0].CollectionId)
	})
	if errors.Is(err, stripestate.ErrMalformedItems) || err == nil && (len(files) == 0 || len(files) > MaxCopyBatchSize) {
		return nil, errcode.New(errcode.Invalid, "the files to link are malformed; expected 1 to %d", MaxCopyBatchSize)
	}
	return files, err
}

// LinkCopies saves each file that has a usable blob, and lists the others in the result.
func (t *Transaction) LinkCopies(caller SessionCaller, command *pb.LinkCopiesCommand) error {
	session, err := getSession(t.Tx, caller)
	if err != nil {
		return err
	}
	files, err := parseLinkedFiles(command.Items)
	if err != nil {
		return err
	}
	if err := t.checkPurpose(command.Purpose, files[0].CollectionId); err != nil {
		return err
	}
	session.RetainUntilNs, session.Purpose = max(session.RetainUntilNs, command.RetainUntilNs), command.Purpose
	w, err := t.newCopyWriter(caller.SessionID, session, files[0].CollectionId)
	if err != nil {
		return err
	}
	defer w.Close()
	w.setUnstablePaths(command.UnstablePaths)
	if err := w.blobs.cursor.LoadFileBlobs(w.collectionID, files); err != nil {
		return err
	}
	for i, file := range files {
		blob, err := w.blobs.findUsableBlob(w.judge, file, command.CollectionRegion)
		// A project's protect scans nothing, and the index may have this hash only from a read without a lease.
		if blob != nil && blob.HadUnstableCopy && command.Purpose == pb.SessionPurpose_SESSION_PURPOSE_PROJECT {
			var existing *pb.DurableCopy
			if existing, err = GetCopy(w.Tx, file.CollectionId, file.Path, file.Hash); existing == nil {
				blob = nil
			}
		}
		if blob != nil {
			err = w.addCopy(file, copyContent{blob: blob, region: blob.Region}, false)
		} else {
			t.Result.RefusedIndexes = append(t.Result.RefusedIndexes, uint32(i))
		}
		if err != nil {
			return err
		}
	}
	if err := w.blobs.markSuperseded(); err != nil {
		return err
	}
	return errors.Join(w.blobs.finishBlobs(), w.saveActivity(), t.saveSession(caller, session))
}

// findUsableBlob returns the blob to which file can be linked, or nil.
func (w *blobWriter) findUsableBlob(judge *ReuseJudge, file *pb.FileVersion, required string) (*Blob, error) {
	blob, err := w.findBlob(file.CollectionId, file.Hash)
	if err != nil {
		return nil, err
	}
	if isUsable, err := judge.IsUsable(blob, file, required); !isUsable {
		return nil, err
	}
	return blob, nil
}
