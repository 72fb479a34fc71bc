package regions

import (
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// regionBounds holds what one protect has learned about the regions of its files. It outlasts the pending rules that
// express it, which another request may cancel before the upload. It is safe for concurrent use.
type regionBounds struct {
	mutex         sync.Mutex
	regionsByPath map[string][]string
	// unreadableByRegion has the error of a path in that region that may have a link to any file.
	unreadableByRegion map[string]error
}

func newRegionBounds() *regionBounds {
	return &regionBounds{regionsByPath: map[string][]string{}, unreadableByRegion: map[string]error{}}
}

// addBound keeps the subtree at path inside boundRegion.
func (b *regionBounds) addBound(path, boundRegion string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !slices.Contains(b.regionsByPath[path], boundRegion) {
		b.regionsByPath[path] = append(b.regionsByPath[path], boundRegion)
	}
}

func (b *regionBounds) addUnreadablePath(linkRegion string, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.unreadableByRegion[linkRegion] = err
}

// listRegions returns the bounds of path and its ancestors. The caller holds b.mutex.
func (b *regionBounds) listRegions(path []byte) (regions []string) {
	for ancestor := range names.WalkAncestors(path) {
		regions = append(regions, b.regionsByPath[string(ancestor)]...)
	}
	return regions
}

// applyBounds narrows regions, which a core has resolved for files.
func (p *Policy) applyBounds(files []*pb.FileVersion, regions []string) {
	p.bounds.mutex.Lock()
	defer p.bounds.mutex.Unlock()
	if len(p.bounds.regionsByPath) == 0 {
		return
	}
	for i := range regions {
		for _, bound := range p.bounds.listRegions(files[i].Path) {
			if bound != regions[i] && (regions[i] == p.collection.Region || p.service.registry.IsRegionNarrower(bound, regions[i])) {
				regions[i] = bound
			}
		}
	}
}

// findPossibleLink returns the error of an unreadable path whose region may be narrower than that of path, or nil.
func (p *Policy) findPossibleLink(path []byte) error {
	p.bounds.mutex.Lock()
	defer p.bounds.mutex.Unlock()
	for linkRegion, err := range p.bounds.unreadableByRegion {
		isInside := func(bound string) bool { return bound != "" && p.service.registry.IsRegionInside(bound, linkRegion) }
		if !isInside(p.requestedRegion) && !slices.ContainsFunc(p.bounds.listRegions(path), isInside) {
			return err
		}
	}
	return nil
}
