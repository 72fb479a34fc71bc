package archived

import (
	"errors"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// ListArchivedChanges returns pb.IndexChanges.archived_change_indexes for batch, in the order of index.PackChanges.
func ListArchivedChanges(durability kv.Reader, batch *pb.ChangeBatch) (changeIndexes []uint32, _ error) {
	records, err := contentstate.NewArchiveCursor(durability, batch.CollectionId)
	if err != nil {
		return nil, err
	}
	_, hasRecord := records.Seek(nil)
	for i := 0; hasRecord && err == nil && i < len(batch.DeletedPaths)+len(batch.Files); i++ {
		var path []byte
		if i < len(batch.DeletedPaths) {
			path = batch.DeletedPaths[i]
		} else {
			path = batch.Files[i-len(batch.DeletedPaths)].Path
		}
		var leaf contentstate.ArchiveRecord
		if leaf, _, err = records.FindRecords(path); leaf != nil {
			changeIndexes = append(changeIndexes, uint32(i))
		}
	}
	return changeIndexes, errors.Join(err, records.Close())
}
