package fragment

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/store/disk"
)

// maxBindingSampleCount headers take a hard disk about 3 s to read.
const maxBindingSampleCount = 256

// SampleHeaders returns the readable headers of evenly spaced fragments.
func (*ViewSource) SampleHeaders(files disk.FileSystem, source *disk.Disk) (headers []*erasure.Header) {
	root := source.GetFragmentDirectory()
	directories, _ := files.ListEntries(root) // An incomplete sample can only get the disk refused.
	var paths []string
	for _, directory := range directories {
		entries, _ := files.ListEntries(filepath.Join(root, directory.Name))
		for _, entry := range entries {
			paths = append(paths, filepath.Join(root, directory.Name, entry.Name))
		}
	}
	for index := 0; index < len(paths); index += 1 + len(paths)/maxBindingSampleCount {
		if header, err := ReadHeaderPrefix(files, paths[index]); err == nil {
			headers = append(headers, header)
		}
	}
	return headers
}

// HasKnownFragment reports whether the stripe of one of headers records that fragment's hash or diskID,
// or a deletion is queued for diskID.
func (s *ViewSource) HasKnownFragment(ctx context.Context, diskID uint64, headers []*erasure.Header) (bool, error) {
	// This empty page is linearizable.
	if _, err := s.ListGroups(ctx, math.MaxUint64); err != nil {
		return false, fmt.Errorf("reach a core: %w", err)
	}
	for _, header := range headers {
		callContext, cancel := context.WithTimeout(ctx, CoreTimeout)
		request := &pb.GetStripeRequest{StripeId: header.StripeID, MinLogIndex: s.minLogIndex.Load()}
		response, err := s.Durability.GetStripe(callContext, request)
		cancel()
		if err != nil {
			return false, err
		}
		view := &View{StripeID: header.StripeID, Stripe: response.GetStripe()}
		hasHash := func(fragment *pb.Fragment) bool { return bytes.Equal(fragment.GetHash(), header.Hash[:]) }
		if view.IsReferenced(diskID) || slices.ContainsFunc(view.Stripe.GetGroups(), func(group *pb.Group) bool {
			return slices.ContainsFunc(group.GetFragments(), hasHash)
		}) {
			return true, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, CoreTimeout)
	defer cancel()
	queued, err := s.Durability.ListDeletions(ctx, &pb.ListDeletionsRequest{DiskId: diskID})
	isOnDisk := func(deletion *pb.FragmentDeletion) bool { return deletion.GetDiskId() == diskID }
	return slices.ContainsFunc(queued.GetDeletions(), isOnDisk), err
}
