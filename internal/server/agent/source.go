package agent

import (
	"context"
	"errors"
	"io/fs"
	"sync"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

// readPurpose selects how a source treats a file that has grown.
type readPurpose int

const (
	purposeProtect readPurpose = iota
	purposeFetch
)

// source implements content.Source over the agent's collections, for one request or job. It checks
// no permissions. A file of one block is verified by its hash alone, and never touches the cache.
type source struct {
	agent   *agent
	purpose readPurpose
	mutex   sync.Mutex
	// roots holds the collections that have been opened, by ID.
	roots map[uint64]*dataset.Directory
}

func (a *agent) newSource() *source {
	return &source{agent: a, roots: map[uint64]*dataset.Directory{}}
}

// openCollectionSource implements protect.SourceOpener.
func (a *agent) openCollectionSource(ctx context.Context, collectionID uint64) (*pb.Collection, content.Source, func(), error) {
	if _, err := a.getOwner(ctx); err != nil {
		return nil, nil, nil, err
	}
	collection := a.getCollection(collectionID)
	if collection == nil {
		return nil, nil, nil, errcode.New(errcode.NotFound, "agent %q does not publish collection %d", a.runtime.Principal.GetAddress(), collectionID)
	}
	opened := a.newSource()
	return collection, opened, opened.closeRoots, nil
}

// closeRoots requires that no call of OpenFile is running or follows.
func (s *source) closeRoots() {
	for _, root := range s.roots {
		root.Close()
	}
}

func (s *source) getRoot(collectionID uint64) (*dataset.Directory, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.roots[collectionID] == nil {
		root, err := s.agent.openRoot(collectionID)
		if err != nil {
			return nil, err
		}
		s.roots[collectionID] = root
	}
	return s.roots[collectionID], nil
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
	reader := &fileReader{agent: s.agent, ctx: ctx, file: file}
	root, err := s.getRoot(file.CollectionId)
	if err == nil {
		err = reader.openContent(root, s.purpose)
	}
	if err != nil {
		return nil, s.agent.handleReadError(file, err)
	}
	return reader, nil
}
