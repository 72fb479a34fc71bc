package listing

import (
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// fetchRecorder logs each requested path of a fetch before the first page that serves an entry within it.
type fetchRecorder struct {
	request *view.Request
	message *pb.ResolveFetchRequest
	// isRecorded has each requested path as a key.
	isRecorded map[string]bool
}

// recordEntries returns once the audit log covers those of entries that are not refused.
func (f *fetchRecorder) recordEntries(resolved *view.Resolution, entries []*pb.Entry) error {
	if f.isRecorded == nil {
		f.isRecorded = map[string]bool{}
		for _, path := range getFetchedPaths(resolved, f.message) {
			f.isRecorded[string(path)] = false
		}
	}
	var paths [][]byte
	for _, entry := range entries {
		if entry.Failure != nil || view.IsParent(entry.File) {
			continue
		}
		if path := f.findRequestedPath(entry.Path); !f.isRecorded[string(path)] {
			f.isRecorded[string(path)], paths = true, append(paths, path)
		}
	}
	if len(paths) == 0 {
		return nil
	}
	return f.request.RecordRead(resolved, &pb.AuditRecord{Action: "fetch", Paths: paths})
}

// findRequestedPath returns the nearest requested path that path is within, or else path.
func (f *fetchRecorder) findRequestedPath(path []byte) []byte {
	for ancestor := range names.WalkAncestors(path) {
		if _, isRequested := f.isRecorded[string(ancestor)]; isRequested {
			return ancestor
		}
	}
	return path
}

// getFetchedPaths names each collection of a whole project, so that its owner sees the fetch.
func getFetchedPaths(resolved *view.Resolution, message *pb.ResolveFetchRequest) (paths [][]byte) {
	requestedPaths := message.SelectedPaths
	if len(requestedPaths) == 0 {
		requestedPaths = [][]byte{message.Path}
	}
	for _, path := range requestedPaths {
		for _, collection := range resolved.SelectCollections(path) {
			paths = append(paths, resolved.ToNamePath(collection, resolved.ToCollectionPath(path)))
		}
	}
	return paths
}
