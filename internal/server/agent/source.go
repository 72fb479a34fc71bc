package agent

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"syscall"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// maxRegenerationDelay is how long a read of a collection may be blocked before repair stops using its originals.
const maxRegenerationDelay = 10 * time.Second

var errMissingMount = errors.New("its file system is no longer mounted")

// readPurpose selects how a source treats a file that has grown or is on tape.
type readPurpose int

const (
	purposeProtect readPurpose = iota
	purposeFetch
	purposeRegeneration
)

// source implements content.Source over the agent's collections, for one request or job. It checks
// no permissions. A file of one block is verified by its hash alone, and never touches the cache.
type source struct {
	agent   *agent
	purpose readPurpose
	mutex   sync.Mutex
	// roots holds the collections that have been opened, by ID.
	roots map[uint64]sourceRoot
}

type sourceRoot struct {
	*dataset.Directory
	fileCalls *watchdog.FileCalls
}

func (a *agent) newSource() *source {
	return &source{agent: a, roots: map[uint64]sourceRoot{}}
}

// openCollectionSource implements protect.SourceOpener.
func (a *agent) openCollectionSource(
	ctx context.Context, stripe *pb.Stripe, repairLogIndex uint64,
) (*pb.Collection, content.Source, func(), error) {
	collectionID := stripe.GetCollectionId()
	if _, err := a.getOwner(ctx); err != nil {
		return nil, nil, nil, err
	}
	collection := a.getCollection(collectionID)
	if collection == nil {
		return nil, nil, nil, errcode.New(errcode.NotFound, "agent %q does not publish collection %d", a.runtime.Principal.GetAddress(), collectionID)
	}
	if err := a.checkRestoredStripeRegion(collection, stripe, repairLogIndex); err != nil {
		return nil, nil, nil, err
	}
	// Decoding is faster than waiting, and a blocked request would hold memory that other collections need.
	if a.getUpdater(collection.Name).fileCalls.DescribeOverdueCall(maxRegenerationDelay) != "" {
		return nil, nil, nil, errcode.New(errcode.Corrupt, "the originals of collection %d do not respond", collectionID)
	}
	opened := a.newSource()
	opened.purpose = purposeRegeneration
	return collection, opened, opened.closeRoots, nil
}

// closeRoots requires that no call of OpenFile is running or follows.
func (s *source) closeRoots() {
	for _, root := range s.roots {
		root.Close()
	}
}

func (s *source) getRoot(collectionID uint64) (sourceRoot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	root, isOpen := s.roots[collectionID]
	if isOpen {
		return root, nil
	}
	root.fileCalls = &s.agent.getUpdater(s.agent.getCollection(collectionID).GetName()).fileCalls
	defer root.fileCalls.BeginCall(".").End()
	var err error
	if root.Directory, err = s.agent.openRoot(collectionID); err == nil {
		s.roots[collectionID] = root
	}
	return root, err
}

// openRoot returns errors that do not reveal the collection's directory.
func (a *agent) openRoot(collectionID uint64) (*dataset.Directory, error) {
	collection := a.getCollection(collectionID)
	if collection == nil {
		return nil, errcode.New(errcode.NotFound, "agent %q does not publish collection %d", a.runtime.Principal.GetAddress(), collectionID)
	}
	root, err := dataset.OpenRoot(a.runtime.Config.PublishRoots, string(collection.Root))
	if errcode.Get(err) == errcode.Denied {
		return nil, errcode.New(errcode.Unavailable, "collection %q is no longer beneath the publish roots of its agent", collection.Name)
	} else if pathErr := (*fs.PathError)(nil); errors.As(err, &pathErr) {
		return nil, pathErr.Err
	}
	return root, err
}

// OpenFile implements content.Source.
func (s *source) OpenFile(ctx context.Context, file *pb.FileVersion) (content.BlockReader, error) {
	if err := names.ValidatePath(file.GetPath()); err != nil {
		return nil, err
	}
	if s.purpose == purposeRegeneration {
		file = s.agent.locateOriginal(ctx, file)
	} else if names.IsUnlinkedFile(string(file.Path)) { // A project may have pinned it through an earlier release.
		return nil, s.agent.handleReadError(file, syscall.ENOENT)
	}
	reader := &fileReader{agent: s.agent, ctx: ctx, file: file}
	root, err := s.getRoot(file.CollectionId)
	if err == nil {
		reader.path, reader.fileCalls = string(file.Path), root.fileCalls
		defer root.fileCalls.BeginCall(reader.path).End()
		err = reader.openContent(root.Directory, s.purpose)
	}
	// Repair decodes the group whether the original is deleted or not mounted.
	if dataset.IsAbsent(err) && s.purpose != purposeRegeneration && s.agent.isOnMissingMount(root.Directory, file) {
		err = errMissingMount
	}
	if err != nil {
		return nil, s.agent.handleReadError(file, err)
	}
	return reader, nil
}

// isOnMissingMount explains the absence of file. root is nil if it is absent too.
func (a *agent) isOnMissingMount(root *dataset.Directory, file *pb.FileVersion) bool {
	database, err := a.cache.Acquire()
	if err != nil {
		return false
	}
	defer database.Release()
	cache := database.GetCollection(file.CollectionId)
	if root != nil {
		probes := &a.getUpdater(a.getCollection(file.CollectionId).GetName()).mountProbes
		return scan.IsOnMissingMount(root, cache, probes, string(file.Path))
	}
	mount, _ := cache.GetMount("")
	return mount.Identity != "" && dataset.IsMountAbsent(string(a.getCollection(file.CollectionId).GetRoot()), mount.Depth)
}
