package config

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/fedstore/fedstore/internal/base/diskguard"
	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/identity"
)

// A spare directory is on a fragment disk, and a disk of another federation can be mounted at that
// path. The keys on it must be neither loaded nor replaced, and the node's own must not be copied to it.

// spareOwner is what the disk of a directory says about its owner.
type spareOwner struct {
	// federation is empty if neither the label nor a node's state names one.
	federation string
	// isExcluded is set for a disk of another site or of two federations, and for one that does not respond.
	isExcluded bool
	// isUnverified is set for a disk with fragments that no store has bound yet.
	isUnverified bool
	// isRemoved is set for a disk that may be erased at any time. No store marks one with a damaged label.
	isRemoved bool
}

func readFederationID(directory string) string {
	trust, err := identity.LoadTrust(statedir.New(directory))
	if err != nil {
		return ""
	}
	return trust.GetRegistry().GetFederationId()
}

func (n *Node) readSpareOwner(spare string) spareOwner {
	owner, err := diskguard.CallIn(diskguard.Directory{Path: spare, IsOptional: true}, func() (spareOwner, error) {
		diskPath := filepath.Dir(spare)
		label, err := disklabel.Read(diskPath)
		owner := spareOwner{federation: readFederationID(spare), isExcluded: err == nil && label.Site != n.Site}
		owner.isRemoved = disklabel.IsRemoved(diskPath) || errcode.Get(err) == errcode.Corrupt
		switch {
		case label.IsBound():
			owner.isExcluded = owner.isExcluded || owner.federation != "" && owner.federation != label.Federation
			owner.federation = label.Federation
		case owner.federation == "" && !errors.Is(err, fs.ErrNotExist):
			owner.isUnverified, _ = disklabel.HasFragments(diskPath) // A write would fail too.
		}
		return owner, nil
	})
	owner.isExcluded = owner.isExcluded || err != nil
	return owner
}

func (n *Node) getStateDisk(directory string) diskguard.Directory {
	return diskguard.Directory{Path: directory, Alternatives: slices.Concat(n.StateDirectories, n.SpareDirectories)}
}

// readStateOwner returns the federation and the site that one of the state directories names. A hung one names neither.
func (n *Node) readStateOwner(directory string) (federation, site string) {
	owner, _ := diskguard.CallIn(n.getStateDisk(directory), func() ([2]string, error) {
		return [2]string{readFederationID(directory), statedir.ReadSite(directory)}, nil
	})
	return owner[0], owner[1]
}

// RecordSite names the site in each state directory that has state of federation and names no site.
func (n *Node) RecordSite(federation string) (err error) {
	for _, directory := range n.StateDirectories {
		if actual, site := n.readStateOwner(directory); actual == federation && site == "" {
			err = errors.Join(err, n.getStateDisk(directory).RunCall(func() error { return statedir.WriteSite(directory, n.Site) }))
		}
	}
	return err
}

// CheckStateDirectory refuses a state directory whose disk is known to belong to another federation or site.
func (n *Node) CheckStateDirectory(federation, directory string) error {
	actual, site := n.readStateOwner(directory)
	if actual != "" && actual != federation {
		return errcode.New(errcode.Conflict, "state directory %q belongs to federation %s, expected %s: unmount or erase its disk",
			directory, actual, federation)
	}
	return n.checkSite(directory, site)
}

// ListOwnStateDirectories returns those that pass CheckStateDirectory.
func (n *Node) ListOwnStateDirectories(federation string) []string {
	return slices.DeleteFunc(slices.Clone(n.StateDirectories), func(directory string) bool {
		return n.CheckStateDirectory(federation, directory) != nil
	})
}

func (n *Node) checkSite(directory, site string) error {
	if site != "" && site != n.Site {
		return errcode.New(errcode.Conflict, "state directory %q belongs to site %q, expected %q: unmount or erase its disk",
			directory, site, n.Site)
	}
	return nil
}

// checkStateOwners refuses state directories of two federations or of another site, since the newer files would
// replace the others.
func (n *Node) checkStateOwners() error {
	var firstDirectory, firstFederation string
	for _, directory := range n.StateDirectories {
		federation, site := n.readStateOwner(directory)
		if firstFederation == "" {
			firstDirectory, firstFederation = directory, federation
		} else if federation != "" && federation != firstFederation {
			return errcode.New(errcode.Conflict, "state directory %q belongs to federation %s, but %q to federation %s: "+
				"unmount or erase the disk that is not this node's", firstDirectory, firstFederation, directory, federation)
		}
		if err := n.checkSite(directory, site); err != nil {
			return err
		}
	}
	return nil
}

// findFederationID returns the federation that the state directories name, or else most spares.
func (n *Node) findFederationID() (federation string) {
	for _, directory := range n.StateDirectories {
		if federation, _ = n.readStateOwner(directory); federation != "" {
			return federation
		}
	}
	counts := map[string]int{}
	for _, spare := range n.SpareDirectories {
		if candidate := n.readSpareOwner(spare).federation; candidate != "" {
			counts[candidate]++
			if counts[candidate] > counts[federation] {
				federation = candidate
			}
		}
	}
	return federation
}

func (o spareOwner) isForeign(federation string) bool {
	return o.isExcluded || o.federation != "" && o.federation != federation
}

// ListOwnSpares returns the spare directories whose disks are not known to belong to another
// federation or site.
func (n *Node) ListOwnSpares(federation string) []string {
	return slices.DeleteFunc(slices.Clone(n.SpareDirectories), func(spare string) bool {
		return n.readSpareOwner(spare).isForeign(federation)
	})
}

// ListCurrentSpares returns the spare directories that the configuration file has now, or those of n if it is invalid.
func (n *Node) ListCurrentSpares() []string {
	if current, err := LoadNode(n.Path); err == nil {
		return current.SpareDirectories
	}
	return n.SpareDirectories
}

// CanWriteSpare reports whether the configuration file still has spare, and its disk is known to be the
// site's or holds nothing.
func (n *Node) CanWriteSpare(federation, spare string) bool {
	return len(n.selectWritableSpares(federation, []string{spare})) > 0
}

func (n *Node) selectSpares(spares []string) []string {
	return n.selectWritableSpares(n.findFederationID(), spares)
}

func (n *Node) selectWritableSpares(federation string, spares []string) []string {
	current, err := LoadNode(n.Path) // An invalid file is reported at the next start.
	return slices.DeleteFunc(slices.Clone(spares), func(spare string) bool {
		if err == nil && !slices.Contains(current.SpareDirectories, spare) {
			return true
		}
		owner := n.readSpareOwner(spare)
		return owner.isForeign(federation) || owner.isUnverified || owner.isRemoved
	})
}
