package disk

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

const (
	// bindingRetryInterval follows a sample that matched no manifest.
	bindingRetryInterval = time.Minute
	bindingPollInterval  = 20 * time.Millisecond
)

var (
	errUnbound          = errors.New("its label names no federation, and its fragments are being checked")
	errForeignFragments = errors.New("its label names no federation, and its fragments match no manifest of this one: " +
		"unmount or erase it, or if it is this site's, run 'fedstore disk add' with --config")
)

// claimDisk returns the label and devices of target if the disk is the store's and the store holds
// it. It writes nothing. ownedID is that of target.
func (s *Set) claimDisk(target *Disk, ownedID uint64) (label disklabel.Label, devices []string, err error) {
	label, err = disklabel.Read(target.Path)
	if err == nil {
		err = s.checkOwner(target.Path, label, ownedID)
	}
	if err == nil {
		devices, err = target.hold.acquireLock(target.Path)
	}
	if err != nil && !isExhaustionError(err) {
		target.hold.releaseLock()
	}
	return label, devices, err
}

func (s *Set) checkOwner(path string, label disklabel.Label, ownedID uint64) error {
	switch err := label.CheckSite(path, s.owner); {
	case err != nil:
		return err
	case label.IsBound() && label.Node != s.owner.Node:
		return errcode.New(errcode.Invalid,
			"disk %q belongs to store %q: to move it here, run 'fedstore disk add' with --config", path, label.Node)
	case label.IsBound() || label.ID == ownedID:
		return nil
	}
	hasFragments, err := disklabel.HasFragments(path)
	if hasFragments {
		return errUnbound
	}
	return err
}

// updateLabel records in the label of an accepted disk that it is the store's. The label keeps the format
// of the previous release until the store can no longer go back to it.
func (m *Monitor) updateLabel(target *Disk, id uint64) error {
	label, err := disklabel.Read(target.Path)
	switch {
	case err != nil || label.ID != id || label.IsUpgraded():
		return err
	case !label.IsBound():
		return disklabel.Bind(target.Path, label, m.disks.owner)
	case version.Decode(m.trust.GetRegistry().GetFederationVersion()) >= version.V2:
		return disklabel.Upgrade(target.Path, label)
	}
	return nil
}

// bindByFragments accepts a disk with an unbound label if one of a sample of its fragments belongs to
// a stripe of this federation, and otherwise refuses it. It decides nothing without an answer of a core.
func (m *Monitor) bindByFragments(ctx context.Context, target *Disk) (isDecided bool) {
	var label disklabel.Label
	var headers []*erasure.Header
	var err error
	m.disks.RunTimed(target, func() {
		if label, err = disklabel.Read(target.Path); err == nil {
			headers = m.identifier.SampleHeaders(m.disks.Files, target)
		}
	})
	if err != nil {
		return false
	}
	isOwned, err := m.identifier.HasKnownFragment(ctx, label.ID, headers)
	if err != nil {
		return false
	}
	m.disks.mutex.Lock()
	defer m.disks.mutex.Unlock()
	if isOwned {
		target.ownedID = label.ID
	} else if errors.Is(target.checkFailure, errUnbound) {
		target.checkFailure = errcode.New(errcode.Invalid, "disk %q is left untouched: %w",
			target.Path, errForeignFragments)
		m.disks.announceChange(target)
	}
	return true
}

// WaitForBindings delays the first report until each unbound disk is accepted or refused, because
// reporting it as failed would start repairs.
func (s *Set) WaitForBindings(ctx context.Context) {
	for range timing.Repeat(ctx, bindingPollInterval, timing.Immediately) {
		s.mutex.Lock()
		isPending := slices.ContainsFunc(s.disks, func(target *Disk) bool {
			return errors.Is(target.getFailure(), errUnbound)
		})
		s.mutex.Unlock()
		if !isPending {
			return
		}
	}
}
