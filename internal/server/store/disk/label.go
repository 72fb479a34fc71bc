package disk

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/config"
)

const (
	FragmentDirectoryName = disklabel.FragmentDirectoryName
	// diskIDBitCount keeps a disk ID exact in the JSON numbers of every language.
	diskIDBitCount = 53
)

// GetDiskOwner returns what the labels of a store's disks name.
func GetDiskOwner(registry *pb.SiteRegistry, node *config.Node) disklabel.Owner {
	return disklabel.Owner{Federation: registry.GetFederationId(), Site: node.Site, Node: node.Name}
}

// AssignDisk makes the directory at path, which it creates if necessary, a fragment disk of owner,
// and returns the disk's ID. A labelled disk keeps its ID and its fragments. It refuses a disk of another
// federation or site, and one that another store is using. A disk with fragments that is not yet bound
// to owner must be one of siteDisks, since owner deletes the fragments that no manifest names.
func AssignDisk(path string, owner disklabel.Owner, siteDisks map[uint64]bool) (uint64, error) {
	hasFragments, err := disklabel.HasFragments(path)
	if err != nil {
		return 0, fmt.Errorf("list disk %q: %w", path, err)
	}
	label, err := disklabel.Read(path)
	if errors.Is(err, fs.ErrNotExist) && !hasFragments {
		label, err = createLabel(path, owner.Site)
	}
	if err == nil {
		err = label.CheckSite(path, owner)
	}
	isAssigned := label.IsBound() && label.Owner == owner
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return 0, err
	case hasFragments && !isAssigned && !siteDisks[label.ID]:
		return 0, errcode.New(errcode.Invalid,
			"disk %q already holds fragments: erase it, or if it is from a store of this site, "+
				"run 'fedstore disk add' with --config", path)
	case label.Owner != owner:
		err = rebindDisk(path, label, owner)
	}
	// An earlier run as root may have preceded the chown of the mount point.
	for _, name := range []string{disklabel.FileName, disklabel.BindingFileName, FragmentDirectoryName} {
		if ownerError := statedir.CopyOwner(filepath.Join(path, name), path); !errors.Is(ownerError, fs.ErrNotExist) {
			err = errors.Join(err, ownerError)
		}
	}
	return label.ID, err
}

func createLabel(path, site string) (disklabel.Label, error) {
	if err := os.MkdirAll(path, DirectoryMode); err != nil {
		return disklabel.Label{}, err
	}
	var random [8]byte
	_, _ = rand.Read(random[:]) // never fails
	label, err := disklabel.Create(path, max(1, binary.BigEndian.Uint64(random[:])>>(64-diskIDBitCount)), site)
	if err != nil {
		return label, err
	}
	return label, statedir.SyncDirectory(filepath.Dir(filepath.Clean(path)))
}

func rebindDisk(path string, label disklabel.Label, owner disklabel.Owner) error {
	if label.IsBound() {
		lock, err := lockDisk(path)
		if err != nil {
			return err
		}
		defer lock.Close()
	}
	return disklabel.Bind(path, label, owner)
}

// lockDisk excludes every other store from the disk at path, until the returned file is closed.
func lockDisk(path string) (*os.File, error) {
	lock, err := statedir.TryLockDirectory(filepath.Join(path, FragmentDirectoryName))
	if errors.Is(err, statedir.ErrLocked) {
		return nil, errcode.New(errcode.Conflict,
			"disk %q is in use by a running store: stop that store, or delete the path from its configuration", path)
	}
	return lock, err
}
