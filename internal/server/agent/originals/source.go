// Package originals reads file versions from the published directories, or from their durable copies, and verifies
// each block against the requested hash.
package originals

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
	"github.com/fedstore/fedstore/internal/server/node"
)

var ErrMissingMount = errors.New("its file system is no longer mounted")

// Service reads the versions of the agent's files.
type Service struct {
	Registry     *collections.Registry
	Indexer      *indexer.Service
	runtime      *node.Runtime
	cache        *statcache.Cache
	treeRebuilds singleflight.Group
	hashIndexer  hashIndexer
	changedReads prometheus.Counter
}

// NewService returns a Service that reports changed files to indexes.
func NewService(indexes *indexer.Service) *Service {
	registry := indexes.Registry
	return &Service{
		Registry: registry, Indexer: indexes, runtime: registry.Runtime, cache: registry.Cache,
		changedReads: promauto.With(registry.Runtime.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "fedstore_agent_changed_reads_total", Help: "Reads refused because the content changed.",
		}),
	}
}

// Purpose selects how a source treats a file that has grown or is on tape.
type Purpose int

const (
	PurposeProtect Purpose = iota
	PurposeFetch
	PurposeRegeneration
)

// Source implements content.Source over the agent's collections, for one request or job. It checks
// no permissions. A file of one block is verified by its hash alone, and never touches the cache.
type Source struct {
	service *Service
	purpose Purpose
	// ReportRewrite, if set, gets each file that could not be read because it has been written, renamed or deleted
	// since its scan.
	ReportRewrite func(*pb.FileVersion)
	mutex         sync.Mutex
	// roots holds the collections that have been opened, by ID.
	roots map[uint64]sourceRoot
}

type sourceRoot struct {
	*dataset.Directory
	fileCalls *watchdog.FileCalls
}

// NewSource returns a source, on which the caller calls CloseRoots.
func (o *Service) NewSource(purpose Purpose) *Source {
	return &Source{service: o, purpose: purpose, roots: map[uint64]sourceRoot{}}
}

// CloseRoots requires that no call of OpenFile is running or follows.
func (s *Source) CloseRoots() {
	for _, root := range s.roots {
		root.Close()
	}
}

func (s *Source) getRoot(collectionID uint64) (sourceRoot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	root, isOpen := s.roots[collectionID]
	if isOpen {
		return root, nil
	}
	root.fileCalls = &s.service.Registry.GetState(s.service.Registry.GetCollection(collectionID).GetName()).FileCalls
	defer root.fileCalls.BeginCall(".").End()
	var err error
	if root.Directory, err = s.service.OpenRoot(collectionID); err == nil {
		s.roots[collectionID] = root
	}
	return root, err
}

// OpenRoot returns errors that do not reveal the collection's directory.
func (o *Service) OpenRoot(collectionID uint64) (*dataset.Directory, error) {
	collection := o.Registry.GetCollection(collectionID)
	if collection == nil {
		return nil, errcode.New(errcode.NotFound, "agent %q does not publish collection %d", o.runtime.Principal.GetAddress(), collectionID)
	}
	root, err := dataset.OpenRoot(o.runtime.Config.PublishRoots, string(collection.Root))
	if errcode.Get(err) == errcode.Denied {
		return nil, errcode.New(errcode.Unavailable, "collection %q is no longer beneath the publish roots of its agent", collection.Name)
	} else if pathErr := (*fs.PathError)(nil); errors.As(err, &pathErr) {
		return nil, pathErr.Err
	}
	return root, err
}

// OpenFile implements content.Source.
func (s *Source) OpenFile(ctx context.Context, file *pb.FileVersion) (content.BlockReader, error) {
	if err := names.ValidatePath(file.GetPath()); err != nil {
		return nil, err
	}
	if s.purpose == PurposeRegeneration {
		file = s.service.locateOriginal(ctx, file)
	} else if names.IsAlwaysExcluded(string(file.Path), false) { // A project may have pinned it through an earlier release.
		return nil, s.service.handleReadError(file, syscall.ENOENT)
	}
	reader := &fileReader{service: s.service, ctx: ctx, file: file, observeRewrite: s.observeRewrite}
	root, err := s.getRoot(file.CollectionId)
	if err == nil {
		reader.path, reader.fileCalls = string(file.Path), root.fileCalls
		defer root.fileCalls.BeginCall(reader.path).End()
		err = reader.openContent(root.Directory, s.purpose)
	}
	// Repair decodes the group whether the original is deleted or not mounted.
	if dataset.IsAbsent(err) && s.purpose != PurposeRegeneration && s.service.isOnMissingMount(root.Directory, file) {
		err = ErrMissingMount
	}
	if err != nil {
		return nil, reader.handleError(err)
	}
	return reader, nil
}

// observeRewrite follows a read of file that has found other content. It ignores a file with its indexed size and mtime,
// which is damaged rather than rewritten.
func (s *Source) observeRewrite(file *pb.FileVersion) {
	if s.ReportRewrite == nil {
		return
	}
	stat, err := s.GetStat(file.CollectionId, string(file.Path))
	if dataset.IsAbsent(err) || err == nil && scan.CanCapture(stat) && (stat.Size != file.Size || stat.MtimeNanos != file.MtimeNs) {
		s.ReportRewrite(file)
	}
}

// GetStat returns the present attributes of the regular file at path.
func (s *Source) GetStat(collectionID uint64, path string) (dataset.Stat, error) {
	root, err := s.getRoot(collectionID)
	if err != nil {
		return dataset.Stat{}, err
	}
	defer root.fileCalls.BeginCall(path).End()
	descriptor, err := root.OpenFile(path)
	if err != nil {
		return dataset.Stat{}, err
	}
	defer descriptor.Close()
	return descriptor.GetFreshStat()
}

// isOnMissingMount explains the absence of file. root is nil if it is absent too.
func (o *Service) isOnMissingMount(root *dataset.Directory, file *pb.FileVersion) bool {
	database, err := o.cache.Acquire()
	if err != nil {
		return false
	}
	defer database.Release()
	cache := database.GetCollection(file.CollectionId)
	if root != nil {
		probes := &o.Registry.GetState(o.Registry.GetCollection(file.CollectionId).GetName()).MountProbes
		return scan.IsOnMissingMount(root, cache, probes, string(file.Path))
	}
	mount, _ := cache.GetMount("")
	return mount.Identity != "" && dataset.IsMountAbsent(string(o.Registry.GetCollection(file.CollectionId).GetRoot()), mount.Depth)
}
