package agent

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/region"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
)

// regionPolicy decides the regions for the part of a protect request that lies in one collection.
type regionPolicy struct {
	agent      *agent
	collection *pb.Collection
	// name is the collection's or a project's, and path is within it.
	name string
	path []byte
	// requestedRegion may be empty.
	requestedRegion string
	// getSurvey returns the result of surveyCopies before anything was saved.
	getSurvey func() (copySurvey, error)
}

// beginRegionPolicy precedes the scan and the uploads for path, which is within request.Name. Without a
// requested region it returns at once. ctx must last until confirmRegions has returned.
func (a *agent) beginRegionPolicy(
	ctx context.Context, request *pb.ProtectRequest, collection *pb.Collection, path []byte,
) (*regionPolicy, error) {
	p := &regionPolicy{agent: a, collection: collection, name: request.Name, path: path, requestedRegion: request.Region}
	p.getSurvey = sync.OnceValues(func() (copySurvey, error) { return p.surveyCopies(ctx) })
	if request.Region == "" {
		go func() { _, _ = p.getSurvey() }()
		return p, nil
	}
	survey, err := p.getSurvey()
	return p, cmp.Or(err, survey.violation)
}

// saveFiles is protect.Run with each file in its region; it ignores job.Region. It iterates job.Files
// once, and may be called repeatedly.
func (p *regionPolicy) saveFiles(ctx context.Context, job protect.Job) error {
	next, stop := iter.Pull2(p.listCopies(ctx))
	defer stop()
	var entry *pb.Entry
	var pathEntries []*pb.Entry
	return protect.RunByRegion(ctx, job, func(file *pb.FileVersion) (string, error) {
		required := cmp.Or(p.requestedRegion, p.collection.Region)
		if survey, err := p.getSurvey(); err != nil || !survey.hasOtherRegions {
			return required, err
		}
		pathEntries = slices.DeleteFunc(pathEntries, func(e *pb.Entry) bool { return !bytes.Equal(e.File.Path, file.Path) })
		for hasEntry := true; hasEntry && bytes.Compare(entry.GetFile().GetPath(), file.Path) <= 0; {
			if bytes.Equal(entry.GetFile().GetPath(), file.Path) {
				pathEntries = append(pathEntries, entry)
			}
			var err error
			if entry, err, hasEntry = next(); err != nil {
				return "", err
			}
		}
		for _, existing := range pathEntries {
			if bytes.Equal(existing.File.Hash, file.Hash) && p.isInside(existing.Region, required) {
				return existing.Region, nil
			}
		}
		return required, nil
	})
}

// confirmRegions follows the last upload, and returns nil only if every copy in the target is legal.
func (p *regionPolicy) confirmRegions(ctx context.Context) error {
	survey, err := p.getSurvey()
	if p.requestedRegion != "" || survey.violation != nil {
		survey, err = p.surveyCopies(ctx)
	}
	return cmp.Or(err, survey.violation)
}

func (p *regionPolicy) isInside(inner, outer string) bool {
	return region.IsInside(p.agent.runtime.Trust.GetDirectory().GetSites(), inner, outer)
}

// copySurvey describes the copies of a target that have not been released.
type copySurvey struct {
	hasOtherRegions bool
	// violation names a copy that may be outside the required region.
	violation error
}

func (p *regionPolicy) surveyCopies(ctx context.Context) (survey copySurvey, _ error) {
	required := cmp.Or(p.requestedRegion, p.collection.Region)
	for entry, err := range p.listCopies(ctx) {
		if err != nil {
			return survey, err
		}
		survey.hasOtherRegions = survey.hasOtherRegions || entry.Region != required
		if survey.violation == nil && !p.isInside(entry.Region, required) {
			survey.violation = errcode.New(errcode.Placement,
				"%q is already saved in region %q and cannot move to region %q", entry.Path, entry.Region, required)
		}
	}
	return survey, nil
}

// listCopies iterates over the versions in the target that have a copy that has not been released.
func (p *regionPolicy) listCopies(ctx context.Context) iter.Seq2[*pb.Entry, error] {
	return func(yield func(*pb.Entry, error) bool) {
		query := &pb.ListRequest{Name: p.name, Path: p.path, IncludeVersions: p.name == p.collection.Name}
		for entry, err := range p.agent.listEntries(ctx, query) {
			if errcode.Get(err) == errcode.NotFound {
				return
			}
			if (err != nil || entry.Region != "" && entry.DeleteAfterNs == 0) && !yield(entry, err) {
				return
			}
		}
	}
}
