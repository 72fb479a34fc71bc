// Package region compares legal regions, which are named sets of sites.
package region

import (
	"bytes"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// MaxBatchSize is the number of paths in one request about regions: about 2 MiB of the longest.
const MaxBatchSize = 512

// IsInside reports whether each of sites that is in region inner is also in region outer.
func IsInside[Site interface{ GetRegions() []string }](sites []Site, inner, outer string) bool {
	return inner == outer || !slices.ContainsFunc(sites, func(site Site) bool {
		return slices.Contains(site.GetRegions(), inner) && !slices.Contains(site.GetRegions(), outer)
	})
}

// IsNarrower reports whether region inner is inside region outer, and lacks one of its sites.
func IsNarrower[Site interface{ GetRegions() []string }](sites []Site, inner, outer string) bool {
	return IsInside(sites, inner, outer) && !IsInside(sites, outer, inner)
}

// ExtendRange extends paths, which is empty at first, to include path.
func ExtendRange(paths *pb.PathRange, path []byte) {
	if paths.FirstPath == nil || bytes.Compare(path, paths.FirstPath) < 0 {
		paths.FirstPath = path
	}
	if bytes.Compare(path, paths.LastPath) > 0 {
		paths.LastPath = path
	}
}

// NewWiderCopyError is the refusal for a copy of path whose region is not inside required.
func NewWiderCopyError(path []byte, copyRegion, required string) error {
	return errcode.New(errcode.Placement, "%q is already saved in region %q and cannot move to region %q; "+
		"unprotect it, and protect it again in that region", path, copyRegion, required)
}
