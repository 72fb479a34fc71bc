package view

import (
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/index"
)

func FindItem(items *index.ItemCursor, path []byte) (*pb.FileVersion, error) {
	if hash, err := items.FindHash(path); hash == nil {
		return nil, err
	}
	return items.GetFile()
}

// VersionCursor reads a collection's entries or a project's items.
type VersionCursor interface {
	names.PathCursor
	IsParent() bool
	GetFile() (*pb.FileVersion, error)
}
