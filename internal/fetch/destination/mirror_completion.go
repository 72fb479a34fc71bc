package destination

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// A run without a failure ends with a record at the path of the state, which names the version that it has mirrored.
// Each listing first ends that record.

// Each of checkWorkerCount goroutines checks checkBatchSize consecutive records at a time.
const checkWorkerCount, checkBatchSize = 8, 4096

var errEntryChanged = errors.New("an entry of the mirror has changed")

// RecordCompletion records that the entries beneath the listed path are exactly those of versionID, unless m has kept another.
func (m *Mirror) RecordCompletion(versionID []byte) {
	if m.hasKeptReplacedVersion {
		return
	}
	m.state.SetRecord(&pb.MirrorRecord{Path: []byte(mirrorDirectoryName), Pending: &pb.FileVersion{Hash: versionID}})
}

func (m *Mirror) beginListing() {
	m.state.BeginListing()
	if m.getCompletedVersion() != nil {
		m.state.SetRecord(&pb.MirrorRecord{Path: []byte(mirrorDirectoryName)})
	}
}

func (m *Mirror) getCompletedVersion() []byte {
	return m.state.GetRecord(mirrorDirectoryName).GetPending().GetHash()
}

// HasCompleted reports whether the last run passed versionID to RecordCompletion.
func (m *Mirror) HasCompleted(versionID []byte) bool {
	return bytes.Equal(m.getCompletedVersion(), versionID)
}

// CountUnchangedFiles reports whether every entry beneath listedPath has its recorded stamp. It precedes any listing.
func (m *Mirror) CountUnchangedFiles(ctx context.Context, listedPath []byte) (fileCount, totalBytes uint64, isUnchanged bool) {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(checkWorkerCount)
	var batch []*pb.MirrorRecord
	startBatch := func() {
		records := batch
		workers.Go(func() error { return m.checkRecords(records) })
		batch = nil
		m.progress.ReportProgress()
	}
	err := m.state.ScanUnlisted(func(record *pb.MirrorRecord) error {
		if !names.IsWithin(record.Path, listedPath) || string(record.Path) == mirrorDirectoryName {
			return nil
		}
		if !IsDirectory(record.Version) {
			fileCount, totalBytes = fileCount+1, totalBytes+record.Version.GetSize()
		}
		if batch = append(batch, record); len(batch) == checkBatchSize {
			startBatch()
		}
		return ctx.Err()
	})
	startBatch()
	return fileCount, totalBytes, errors.Join(err, workers.Wait()) == nil
}

func (m *Mirror) checkRecords(records []*pb.MirrorRecord) error {
	// Concurrent transfers interleave the records of several directories.
	slices.SortFunc(records, func(a, b *pb.MirrorRecord) int { return bytes.Compare(a.Path, b.Path) })
	for len(records) > 0 {
		parentPath, _ := path.Split(string(records[0].Path))
		parent, err := m.top.openDescendant(path.Clean(parentPath))
		if err != nil {
			return err
		}
		for ; len(records) > 0 && err == nil; records = records[1:] {
			directory, name := path.Split(string(records[0].Path))
			if directory != parentPath {
				break
			}
			err = checkRecord(parent, name, records[0])
		}
		if parent.closeDirectory(); err != nil {
			return err
		}
	}
	return nil
}

func checkRecord(parent *openDirectory, name string, record *pb.MirrorRecord) error {
	info, err := parent.root.Lstat(name)
	if err != nil || IsDirectory(record.Version) && info.IsDir() || hasStamp(record, info) {
		return err
	}
	return errEntryChanged
}

// IsMirror reports whether outputDirectory has the state of a mirror.
func IsMirror(outputDirectory string) bool {
	_, err := os.Lstat(filepath.Join(outputDirectory, mirrorDirectoryName))
	return err == nil
}
