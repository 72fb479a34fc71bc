package indexer

import (
	"bytes"
	"cmp"
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// GetCachedLinkTarget returns nil unless the stat cache has the text of link.
func (x *Service) GetCachedLinkTarget(collection *pb.Collection, link *pb.FileVersion) *pb.LinkTarget {
	if link.Type != pb.EntryType_ENTRY_TYPE_SYMLINK {
		return nil
	}
	database, err := x.cache.Acquire()
	if err != nil {
		return nil
	}
	text, _ := database.GetCollection(collection.Id).GetLinkText(link.Hash) // A failed cache is replaced by an empty one.
	database.Release()
	return x.NewLinkTranslator(string(collection.Root)).TranslateText(string(link.Path), text)
}

// PrepareRootlessJob is PrepareJob for a job that reads only the stat cache. It needs no RunExclusive.
func (u *Updater) PrepareRootlessJob(collection *pb.Collection) (job scan.Job, release func(), _ error) {
	database, err := u.Indexer.cache.Acquire()
	if err != nil {
		return job, nil, err
	}
	job = scan.Job{Cache: database.GetCollection(collection.Id), WorkCount: &u.WorkCount, Tasks: &scan.Tasks{}}
	return job, func() { job.Tasks.ReleaseAfterTasks(database.Release) }, nil
}

// GetIndexedNode returns symlink.ErrDangling if the stat cache of job has no record at path.
func (u *Updater) GetIndexedNode(ctx context.Context, collection *pb.Collection, job scan.Job, path string) (symlink.Node, error) {
	record, err := job.Cache.GetRecord(path)
	if record == nil || err != nil {
		return symlink.Node{}, cmp.Or(err, symlink.ErrDangling)
	}
	link := &pb.FileVersion{Path: []byte(path), Type: record.Type, Hash: record.Hash[:]}
	node := symlink.Node{Type: record.Type, Target: u.Indexer.GetCachedLinkTarget(collection, link)}
	if node.Type == pb.EntryType_ENTRY_TYPE_SYMLINK && node.Target == nil {
		err = u.registry.ScanEntries(ctx, u.State, &pb.ListRequest{Name: collection.Name, Path: link.Path, IncludeLinkTargets: true}, func(entry *pb.Entry) {
			if bytes.Equal(entry.File.GetHash(), link.Hash) {
				node.Target = entry.LinkTarget
			}
		})
	}
	return node, err
}
