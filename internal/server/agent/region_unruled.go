package agent

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/region"
)

// unruledPolicy stands in for region rules under federation version 1. It lists the target's copies before
// and after the upload, and a narrowing waits for the agent's wider protects of the same paths.
type unruledPolicy struct {
	*regionPolicy
	// survey precedes the upload.
	survey copySurvey
	// uploads ends with the request's last upload.
	uploads    context.Context
	endUploads context.CancelFunc
}

// copySurvey describes the copies of a target that have not been released.
type copySurvey struct {
	hasOtherRegions bool
	// violation names a copy that may be outside the required region.
	violation error
}

func newUnruledPolicy(ctx context.Context, policy *regionPolicy) (u *unruledPolicy, err error) {
	u = &unruledPolicy{regionPolicy: policy}
	u.uploads, u.endUploads = context.WithCancel(ctx)
	u.agent.unruledPolicies.Store(u, nil)
	context.AfterFunc(u.uploads, func() { u.agent.unruledPolicies.Delete(u) })
	u.survey, err = u.surveyCopies(ctx)
	return u, err
}

func (u *unruledPolicy) isInside(inner, outer string) bool {
	return region.IsInside(u.agent.runtime.Trust.GetDirectory().GetSites(), inner, outer)
}

// resolveRegions keeps the narrower region of an existing copy. files ascend, also between calls.
func (u *unruledPolicy) resolveRegions(copies *copyFinder, files []*pb.FileVersion) ([]string, error) {
	regions := slices.Repeat([]string{u.getRequiredRegion()}, len(files))
	if !u.survey.hasOtherRegions {
		return regions, nil
	}
	for i, file := range files {
		existing, err := copies.findCopy(file)
		if err != nil {
			return nil, err
		}
		if existing != nil && u.isInside(existing.Region, regions[i]) {
			regions[i] = existing.Region
		}
	}
	return regions, nil
}

func (u *unruledPolicy) confirmRegions(ctx context.Context) error {
	u.endUploads()
	if u.requestedRegion == "" && u.survey.violation == nil {
		return nil
	}
	for key := range u.agent.unruledPolicies.Range {
		other := key.(*unruledPolicy)
		if u.isOverlapping(other) && !u.isInside(other.getRequiredRegion(), u.getRequiredRegion()) {
			select {
			case <-other.uploads.Done():
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
	survey, err := u.surveyCopies(ctx)
	return cmp.Or(err, survey.violation)
}

// isOverlapping reports whether the two targets may have a file in common.
func (u *unruledPolicy) isOverlapping(other *unruledPolicy) bool {
	return u.collection.Id == other.collection.Id &&
		(u.name != other.name || names.IsWithin(u.path, other.path) || names.IsWithin(other.path, u.path))
}

func (u *unruledPolicy) surveyCopies(ctx context.Context) (survey copySurvey, _ error) {
	required := u.getRequiredRegion()
	for entry, err := range u.listCopies(ctx) {
		if err != nil {
			return survey, err
		}
		survey.hasOtherRegions = survey.hasOtherRegions || entry.Region != required
		if survey.violation == nil && !u.isInside(entry.Region, required) {
			survey.violation = region.NewWiderCopyError(entry.Path, entry.Region, required)
		}
	}
	return survey, nil
}

// listCopies iterates over the versions in the target that have a copy that has not been released.
func (p *regionPolicy) listCopies(ctx context.Context) iter.Seq2[*pb.Entry, error] {
	return func(yield func(*pb.Entry, error) bool) {
		for entry, err := range p.listTarget(ctx) {
			if (err != nil || entry.Region != "" && entry.DeleteAfterNs == 0) && !yield(entry, err) {
				return
			}
		}
	}
}

// copyFinder joins ascending files with a listing, which starts at the first lookup.
type copyFinder struct {
	next func() (*pb.Entry, error, bool)
	stop func()
	// entries are those that have been read, from the path of the last lookup on.
	entries []*pb.Entry
}

func newCopyFinder(listing iter.Seq2[*pb.Entry, error]) *copyFinder {
	next, stop := iter.Pull2(listing)
	return &copyFinder{next: next, stop: stop}
}

// findCopy returns nil if file has no entry.
func (f *copyFinder) findCopy(file *pb.FileVersion) (*pb.Entry, error) {
	for i := 0; ; {
		if i == len(f.entries) {
			entry, err, hasEntry := f.next()
			if err != nil || !hasEntry {
				return nil, err
			}
			f.entries = append(f.entries, entry)
		}
		switch order := bytes.Compare(f.entries[i].File.Path, file.Path); {
		case order > 0:
			return nil, nil
		case order < 0:
			f.entries = f.entries[1:]
		case bytes.Equal(f.entries[i].File.Hash, file.Hash):
			return f.entries[i], nil
		default:
			i++
		}
	}
}
