package index

import (
	"bytes"
	"errors"

	"github.com/fedstore/fedstore/internal/base/names"
)

// GetItemKeyPrefix returns the prefix of the keys of a project's items.
func GetItemKeyPrefix(projectID uint64) []byte { return makeKey(prefixItem, projectID) }

// HasItem reports whether one of cursors has an item with path and hash.
func HasItem(cursors []*ItemCursor, path, hash []byte) (bool, error) {
	for _, cursor := range cursors {
		if itemHash, err := cursor.FindHash(path); err != nil || bytes.Equal(itemHash, hash) {
			return err == nil, err
		}
	}
	return false, nil
}

// ContainsItems reports whether HasItem holds for outer and each item of inner.
func ContainsItems(outer, inner []*ItemCursor) (bool, error) {
	for _, cursor := range inner {
		for path := range names.WalkSubtree(cursor, nil, nil) {
			hash, hashError := getHash(cursor.value)
			found, err := HasItem(outer, path, hash)
			if err := errors.Join(err, hashError); err != nil || !found {
				return false, err
			}
		}
	}
	return true, nil
}
