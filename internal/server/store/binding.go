package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

const (
	// maxBindingSampleCount headers take a hard disk about 3 s to read.
	maxBindingSampleCount = 256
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
func (s *diskSet) claimDisk(target *disk, ownedID uint64) (label disklabel.Label, devices []string, err error) {
	label, err = disklabel.Read(target.path)
	if err == nil {
		err = s.checkOwner(target.path, label, ownedID)
	}
	if err == nil {
		devices, err = target.hold.acquireLock(target.path)
	}
	if err != nil && !isExhaustionError(err) {
		target.hold.releaseLock()
	}
	return label, devices, err
}

func (s *diskSet) checkOwner(path string, label disklabel.Label, ownedID uint64) error {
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
func (s *server) updateLabel(target *disk, id uint64) error {
	label, err := disklabel.Read(target.path)
	switch {
	case err != nil || label.ID != id || label.IsUpgraded():
		return err
	case !label.IsBound():
		return disklabel.Bind(target.path, label, s.disks.owner)
	case version.Decode(s.trust.GetDirectory().GetFederationVersion()) >= version.V2:
		return disklabel.Upgrade(target.path, label)
	}
	return nil
}

// bindByFragments accepts a disk with an unbound label if one of a sample of its fragments belongs to
// a stripe of this federation, and otherwise refuses it. It decides nothing without an answer of a core.
func (s *server) bindByFragments(ctx context.Context, target *disk) (isDecided bool) {
	var label disklabel.Label
	var headers []*erasure.Header
	var err error
	s.disks.runTimed(target, func() {
		if label, err = disklabel.Read(target.path); err == nil {
			headers = sampleHeaders(s.disks.files, target)
		}
	})
	if err != nil {
		return false
	}
	isOwned, err := s.hasKnownFragment(ctx, label.ID, headers)
	if err != nil {
		return false
	}
	s.disks.mutex.Lock()
	defer s.disks.mutex.Unlock()
	if isOwned {
		target.ownedID = label.ID
	} else if errors.Is(target.checkFailure, errUnbound) {
		target.checkFailure = errcode.New(errcode.Invalid, "disk %q is left untouched: %w",
			target.path, errForeignFragments)
		s.disks.announceChange(target)
	}
	return true
}

// sampleHeaders returns the readable headers of evenly spaced fragments.
func sampleHeaders(files fileSystem, source *disk) (headers []*erasure.Header) {
	root := filepath.Join(source.path, fragmentDirectoryName)
	directories, _ := files.ListNames(root) // An incomplete sample can only get the disk refused.
	var paths []string
	for _, directory := range directories {
		names, _ := files.ListNames(filepath.Join(root, directory))
		for _, name := range names {
			paths = append(paths, filepath.Join(root, directory, name))
		}
	}
	for index := 0; index < len(paths); index += 1 + len(paths)/maxBindingSampleCount {
		if header, err := readHeaderPrefix(files, paths[index]); err == nil {
			headers = append(headers, header)
		}
	}
	return headers
}

// hasKnownFragment reports whether the stripe of one of headers records that fragment's hash or diskID,
// or a deletion is queued for diskID.
func (s *server) hasKnownFragment(ctx context.Context, diskID uint64, headers []*erasure.Header) (bool, error) {
	// This empty page is linearizable.
	if _, err := s.listGroups(ctx, math.MaxUint64); err != nil {
		return false, fmt.Errorf("reach a core: %w", err)
	}
	for _, header := range headers {
		callContext, cancel := context.WithTimeout(ctx, coreTimeout)
		request := &pb.GetStripeRequest{StripeId: header.StripeID, MinLogIndex: s.minLogIndex.Load()}
		response, err := s.durability.GetStripe(callContext, request)
		cancel()
		if err != nil {
			return false, err
		}
		view := &stripeView{stripeID: header.StripeID, stripe: response.GetStripe()}
		hasHash := func(fragment *pb.Fragment) bool { return bytes.Equal(fragment.GetHash(), header.Hash[:]) }
		if view.isReferenced(diskID) || slices.ContainsFunc(view.stripe.GetGroups(), func(group *pb.Group) bool {
			return slices.ContainsFunc(group.GetFragments(), hasHash)
		}) {
			return true, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, coreTimeout)
	defer cancel()
	queued, err := s.durability.ListDeletions(ctx, &pb.ListDeletionsRequest{})
	isOnDisk := func(deletion *pb.FragmentDeletion) bool { return deletion.GetDiskId() == diskID }
	return slices.ContainsFunc(queued.GetDeletions(), isOnDisk), err
}

// waitForBindings delays the first report until each unbound disk is accepted or refused, because
// reporting it as failed would start repairs.
func (s *diskSet) waitForBindings(ctx context.Context) {
	for range timing.Repeat(ctx, bindingPollInterval, timing.Immediately) {
		s.mutex.Lock()
		isPending := slices.ContainsFunc(s.disks, func(target *disk) bool {
			return errors.Is(target.getFailure(), errUnbound)
		})
		s.mutex.Unlock()
		if !isPending {
			return
		}
	}
}
