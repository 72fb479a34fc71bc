// Package projectpins finds the projects whose current version pins a file version of one collection.
package projectpins

import (
	"bytes"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

// ListProjects returns the projects that have had items of a collection. It reads every project.
func ListProjects(access kv.Reader, collectionID uint64) ([]*pb.Project, error) {
	return sharing.ListProjects(access, func(project *pb.Project) bool {
		return slices.Contains(project.CollectionIds, collectionID)
	})
}

// Finder reads the items of projects, fastest in ascending order of path.
type Finder struct {
	projects []*pb.Project
	cursors  []*index.ItemCursor
}

// NewFinder returns a finder that the caller must close. It misses items unless shard has the positions of projects.
func NewFinder(
	shard kv.Reader, collectionID uint64, projects []*pb.Project, loadVisibility func(sharing.View) (*sharing.Visibility, error),
) (*Finder, error) {
	f := &Finder{projects: projects}
	for _, project := range projects {
		visibility, err := loadVisibility(sharing.GetView(project, nil))
		var cursor *index.ItemCursor
		if err == nil {
			cursor, err = index.NewItemCursor(shard, project.Id, collectionID, nil, visibility)
		}
		if err != nil {
			return nil, errors.Join(err, f.Close())
		}
		f.cursors = append(f.cursors, cursor)
	}
	return f, nil
}

// Close returns the error, if any, that ended an iteration. f may be nil.
func (f *Finder) Close() (err error) {
	if f == nil {
		return nil
	}
	for _, cursor := range f.cursors {
		err = errors.Join(err, cursor.Close())
	}
	return err
}

// HasItemWithin reports whether a project has an item in the subtree at path. Close reports a failed read.
func (f *Finder) HasItemWithin(path []byte) bool {
	for _, cursor := range f.cursors {
		for range names.WalkSubtree(cursor, path, nil) {
			return true
		}
	}
	return false
}

// ListProjectNames returns the projects that have an item with the path and hash of file.
func (f *Finder) ListProjectNames(file *pb.FileVersion) (projectNames []string, _ error) {
	for i, cursor := range f.cursors {
		hash, err := cursor.FindHash(file.Path)
		if err != nil {
			return nil, err
		}
		if bytes.Equal(hash, file.Hash) {
			projectNames = append(projectNames, f.projects[i].Name)
		}
	}
	return projectNames, nil
}
