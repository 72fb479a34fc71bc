package fetch

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/fetch/stripereader"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
)

// ReadPayload reads ranges of the payload of stripe, also unreferenced ones, as the agent of the collection name.
// stripereader.Request documents ranges and visit.
func (e *Engine) ReadPayload(
	ctx context.Context, name string, stripe *pb.Stripe, ranges []stripereader.Range,
	visit func(*stripereader.Batch) error,
) error {
	request := e.newStripeRequest(name, &pb.FileVersion{CollectionId: stripe.GetCollectionId()}, stripe)
	request.Ranges, request.Visit = ranges, visit
	return e.stripes.Read(ctx, request)
}

// ReadPacedPayload is ReadPayload from stores that may wait up to idleTimeout for their repair budgets.
func (e *Engine) ReadPacedPayload(
	ctx context.Context, name string, stripe *pb.Stripe, ranges []stripereader.Range, idleTimeout time.Duration,
	visit func(*stripereader.Batch) error,
) error {
	request := e.newStripeRequest(name, &pb.FileVersion{CollectionId: stripe.GetCollectionId()}, stripe)
	request.Ranges, request.Visit, request.IdleTimeout, request.IsPaced = ranges, visit, idleTimeout, true
	return e.stripes.Read(ctx, request)
}

// maxTableAttemptCount bounds the attempts to read pages. Each after the first locates the blob again.
const maxTableAttemptCount = 3

// Table reads the pages of a blob of several blocks. It is safe for concurrent use.
type Table struct {
	// Blob may lack ranges, but has its root.
	Blob *pb.Blob
	// RootChildren have been verified against the hash.
	RootChildren []blob.Node

	engine    *Engine
	name      string
	entry     *pb.Entry
	manifests map[uint64]*pb.Stripe
}

// OpenTable reads the root of the blob of version, through the collection or project name.
func (e *Engine) OpenTable(ctx context.Context, name string, version *pb.FileVersion) (*Table, error) {
	if version.GetSize() <= content.BlockSize {
		return nil, errcode.New(errcode.Invalid, "%q has one block, and so no pages", version.GetPath())
	}
	t := &Table{engine: e, name: name, entry: &pb.Entry{File: version}}
	j, pages, err := t.loadPages(ctx, func(run blockRun) []*nodeRead { return []*nodeRead{run.newRootRead()} })
	if err != nil {
		return nil, err
	}
	t.entry, t.manifests = pages[0].file.entry, j.manifests
	t.Blob, t.RootChildren = t.entry.GetBlob(), pages[0].children
	return t, nil
}

// ReadPages returns the verified children of each of pages, which are below the root. A hole has none.
func (t *Table) ReadPages(ctx context.Context, pages []blob.Node) ([][]blob.Node, error) {
	_, reads, err := t.loadPages(ctx, func(run blockRun) (reads []*nodeRead) {
		for _, page := range pages {
			if !page.IsHole() {
				reads = append(reads, &nodeRead{blockRun: run, Node: page})
			}
		}
		return reads
	})
	if err != nil {
		return nil, err
	}
	children := make([][]blob.Node, len(pages))
	for i, page := range pages {
		if !page.IsHole() {
			children[i], reads = reads[0].children, reads[1:]
		}
	}
	return children, nil
}

// loadPages returns the result of listPages with its children, and the job that has read them.
func (t *Table) loadPages(ctx context.Context, listPages func(blockRun) []*nodeRead) (*job, []*nodeRead, error) {
	j := &job{ctx: ctx, manifests: t.manifests, transfer: &transfer{
		Engine: t.engine, query: &pb.ResolveFetchRequest{Name: t.name},
		progress: &watchdog.Clock{}, tables: &tableCache{},
	}}
	for attemptIndex := 0; ; attemptIndex++ {
		f := &file{entry: t.entry}
		j.files = []*file{f}
		if attemptIndex > 0 || t.Blob == nil {
			j.tables.clearLocations()
			f.durableErr = j.relocateCopies(j.files)[0]
		}
		if f.durableErr == nil && f.entry.GetBlob() == nil {
			f.durableErr = errcode.New(errcode.Conflict, "its durable copy is of format 1")
		}
		if f.durableErr == nil {
			pages := listPages(blockRun{file: f})
			for _, page := range pages {
				page.isForReuse = true
			}
			j.loadPages(pages)
			if !slices.ContainsFunc(pages, (*nodeRead).isIncomplete) {
				return j, pages, nil
			}
		}
		if attemptIndex+1 == maxTableAttemptCount || ctx.Err() != nil || !f.needsRefresh() {
			cause := cmp.Or(f.durableErr, ctx.Err())
			return nil, nil, fmt.Errorf("read the pages of %q: %w", t.entry.GetFile().GetPath(), cause)
		}
	}
}
