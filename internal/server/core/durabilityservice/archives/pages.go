package archives

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// maxPendingPageCount pages cover a round trip of 150 ms with the time to read or apply them.
const maxPendingPageCount = 8

// pageFinisher does the part of a page that waits for other nodes, or looks up copies. Those of several pages run concurrently.
type pageFinisher func(ctx context.Context) error

// pagePipeline runs one step of an archive over the pages of its request.
type pagePipeline struct {
	*Service
	collection *pb.Collection
	request    *pb.ArchiveRequest
	stream     progressStream
	// sendLock has an element during each stream.Send.
	sendLock chan struct{}
}

func (s *Service) newPagePipeline(collection *pb.Collection, request *pb.ArchiveRequest, stream progressStream) *pagePipeline {
	return &pagePipeline{Service: s, collection: collection, request: request, stream: stream, sendLock: make(chan struct{}, 1)}
}

// sendProgress is safe for concurrent use.
func (p *pagePipeline) sendProgress(progress *pb.ArchiveProgress) error {
	p.sendLock <- struct{}{}
	defer func() { <-p.sendLock }()
	return p.stream.Send(progress)
}

// runPages calls readPage with a new pageReader and the start of each page, until it leaves progress.ResumeAt nil. It
// sends each progress once that page and all earlier ones have finished, so a client can resume after it.
func (p *pagePipeline) runPages(readPage func(r *pageReader, start []byte, progress *pb.ArchiveProgress) (pageFinisher, error)) error {
	ranges, err := newPathRanges(p.request)
	if err != nil {
		return err
	}
	pending, ctx := errgroup.WithContext(p.stream.Context())
	pending.SetLimit(1 + maxPendingPageCount)
	pending.Go(func() error {
		lastSent := make(chan struct{})
		close(lastSent)
		for start := p.request.Start; ctx.Err() == nil; {
			r, err := p.openPageReader(p.collection, p.request, ranges)
			if err != nil {
				return err
			}
			progress := &pb.ArchiveProgress{IsForLinkTargets: len(p.request.LinkTargets) > 0}
			finishPage, err := readPage(r, start, progress)
			if err = errors.Join(err, r.Close()); err != nil {
				return err
			}
			previousSent, sent := lastSent, make(chan struct{})
			start, lastSent, progress.IsLast = progress.ResumeAt, sent, progress.ResumeAt == nil
			pending.Go(func() error {
				if err := finishPage(ctx); err != nil {
					return err
				}
				select {
				case <-ctx.Done():
					return ctx.Err()
				case <-previousSent:
				}
				if err := p.sendProgress(progress); err != nil {
					return err
				}
				close(sent)
				return nil
			})
			if start == nil {
				return nil
			}
		}
		return ctx.Err()
	})
	return pending.Wait()
}
