package dataset

import (
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// resolutionTimeout bounds the wait for the publish roots that a directory does not name.
const resolutionTimeout = 10 * time.Second

// resolutions keeps at most one thread blocked on each hung publish root.
var resolutions singleflight.Group

// OpenRoot opens a result of ResolveRoot through the publish root that contains it. A hung publish root
// does not delay the directories of the others.
func OpenRoot(publishRoots []string, root string) (*Directory, error) {
	publishRoot, relativePath, err := findPublishRoot(publishRoots, filepath.Clean(root), filepath.EvalSymlinks)
	if err != nil {
		return nil, err
	}
	parent, err := openAbsolute(publishRoot)
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	return parent.OpenDirectory(relativePath)
}

// findPublishRoot returns the resolved publish root that contains root, and the path of root beneath it.
func findPublishRoot(
	publishRoots []string, root string, resolve func(string) (string, error),
) (publishRoot, relativePath string, _ error) {
	var resolveErr error
	for _, candidate := range publishRoots {
		if _, isBeneath := GetRelativePath(filepath.Clean(candidate), root); !isBeneath {
			continue
		}
		resolved, err := resolve(candidate)
		if err != nil {
			resolveErr = fmt.Errorf("resolve publish root: %w", err)
		} else if relativePath, isBeneath := GetRelativePath(resolved, root); isBeneath {
			return resolved, relativePath, nil
		}
	}
	// Any publish root may be a symbolic link to an ancestor of root.
	results := make(chan singleflight.Result, len(publishRoots))
	done := make(chan struct{})
	defer close(done)
	for _, candidate := range publishRoots {
		resolution := resolutions.DoChan(candidate, func() (any, error) { return resolve(candidate) })
		go func() {
			select {
			case result := <-resolution:
				results <- result
			case <-done:
			}
		}()
	}
	timeout := time.After(resolutionTimeout)
	for range publishRoots {
		select {
		case result := <-results:
			resolved, _ := result.Val.(string)
			if relativePath, isBeneath := GetRelativePath(resolved, root); isBeneath && result.Err == nil {
				return resolved, relativePath, nil
			}
		case <-timeout:
			return "", "", errcode.New(errcode.Unavailable, "a publish root has not responded for %s", resolutionTimeout)
		}
	}
	if resolveErr != nil {
		return "", "", resolveErr
	}
	return "", "", errcode.New(errcode.Denied, "directory %q is not beneath the agent's publish roots %q",
		root, publishRoots)
}
