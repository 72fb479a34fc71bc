// Package fetch transfers file versions from their origin or from their durable copy.
//
// Every block is verified against the indexed hash before it is passed on. The origin is preferred.
// Fragments are read beside a slow one, and for whatever it does not deliver because it is dead or changed. The
// failure of one file does not stop others. Memory is bounded whatever the number and size of files.
//
// Work is divided into jobs, each a run of files in path order. A job alternates between an origin
// phase and a fragment phase until no file can advance. Jobs run concurrently and share windows of
// outstanding bytes, which keep the link full across their boundaries.
package fetch

import (
	"context"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/fetch/descriptors"
	"github.com/fedstore/fedstore/internal/fetch/stripereader"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/network/keyclient"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
)

// maxSilence is the time without a byte after which a request is abandoned and retried.
const maxSilence = 10 * time.Second

// pageReadSocketCount estimates the stores that the read of a stripe's pages asks.
const pageReadSocketCount = 4

// PageStream is the reply of Catalog.ResolveFetch.
type PageStream interface {
	Recv() (*pb.FetchPage, error)
}

// Federation is the set of calls that a fetch makes. Each is authorized by the node that serves it.
type Federation interface {
	ResolveFetch(ctx context.Context, request *pb.ResolveFetchRequest) (PageStream, error)
	LocateRanges(ctx context.Context, request *pb.LocateRangesRequest) (*pb.LocateRangesResponse, error)
	// GetName is linearizable.
	GetName(ctx context.Context, name string) (*pb.NameInfo, error)
	// OpenOrigin returns the response of the collection's agent. failureCount is the number of
	// earlier failures of that agent, and selects among its gateways.
	OpenOrigin(ctx context.Context, collection *pb.Collection, failureCount int, request *pb.ReadOriginRequest) (io.ReadCloser, error)
	GetFederationID() string
	// IsSiteDown reports whether the federation has noticed that site is down.
	IsSiteDown(site string) bool
	// GetLinkRates returns the declared bytes per second of the reader's site and of another. Unknown ones are 0, as
	// is the second for the reader's own site.
	GetLinkRates(site string) (readerRate, siteRate uint64)
	// GetAgentArrivals and GetStoreArrivals describe the bytes of all responses from one peer, beneath TLS.
	GetAgentArrivals(site, name string) peerhealth.Arrivals
	GetStoreArrivals(group *pb.Group) peerhealth.Arrivals
	OpenGroup(ctx context.Context, group *pb.Group, request *pb.ReadGroupRequest) (io.ReadCloser, error)
	GetPackSeeds(ctx context.Context, epoch *pb.KeyEpoch, name string, stripeIDs []uint64) (map[uint64]pack.Seed, error)
	GetFileKeys(ctx context.Context, epoch *pb.KeyEpoch, name string, capsules []keyclient.FileCapsule) ([]keyclient.KeyResult, error)
	GetRangeKeys(ctx context.Context, epoch *pb.KeyEpoch, name string, capsules []keyclient.RangeCapsule) ([]keyclient.KeyResult, error)
	GetAnnouncedFileKey(
		ctx context.Context, epoch *pb.KeyEpoch, name string, file keyclient.FileCapsule, capsule <-chan []byte,
	) (keyclient.KeyResult, error)
}

// Source restricts where content is read.
type Source int

// The sources of content.
const (
	SourceAuto Source = iota
	SourceOrigin
	SourceDurable
)

// Engine runs transfers for one reader. It is safe for concurrent use, and remembers which agents
// and stores are slow or down. It keeps no key or authorization between transfers.
type Engine struct {
	federation Federation
	// timeout bounds the time without progress.
	timeout time.Duration
	stripes *stripereader.Reader
	// smallReads bounds the weight, in bytes, of the reads that bypass the windows.
	smallReads *semaphore.Weighted
	// readAheadMemory bounds the buffers of range reads, in bytes.
	readAheadMemory *semaphore.Weighted
	// originSockets and pageSockets have one unit for each request to an origin, and each read of a stripe's pages.
	originSockets, pageSockets *semaphore.Weighted
	admissionOptions
	// wrapSink, if set, injects faults of the output directory.
	wrapSink func(sink) sink
	// seedRequests holds the requests for pack seeds that are in progress.
	seedRequests singleflight.Group
	// seedGrantedName is the name of the latest request for a pack seed, or nil if it was refused.
	seedGrantedName atomic.Pointer[string]

	mutex  sync.Mutex
	agents map[agentID]*agentState
}

// NewEngine returns an Engine whose transfers fail after timeout without progress.
func NewEngine(federation Federation, timeout time.Duration) *Engine {
	return &Engine{
		federation: federation, timeout: timeout, stripes: stripereader.New(),
		originSockets:   semaphore.NewWeighted(int64(descriptors.MaxOriginSocketCount)),
		pageSockets:     semaphore.NewWeighted(int64(max(descriptors.MaxPageSocketCount/pageReadSocketCount, 1))),
		readAheadMemory: semaphore.NewWeighted(math.MaxInt64),
		smallReads:      semaphore.NewWeighted(smallReadCapacity), agents: map[agentID]*agentState{},
	}
}

func (e *Engine) getIdleTimeout() time.Duration { return min(maxSilence, e.timeout) }

// Counters are the running totals of a transfer. Directories are counted only when they fail.
type Counters struct {
	// The planned totals grow as the listing arrives.
	PlannedFileCount, PlannedBytes atomic.Uint64
	// FileCount and TotalBytes cover the files that are complete, whether written or skipped.
	FileCount, TotalBytes     atomic.Uint64
	SkippedCount, FailedCount atomic.Uint64
	// DeletedCount counts the files that a mirror has removed.
	DeletedCount atomic.Uint64
	// The verified bytes by where they came from. PresentBytes were already in the output directory,
	// and DuplicateBytes were copied from another file of the fetch.
	OriginBytes, DurableBytes, PresentBytes, DuplicateBytes atomic.Uint64
}

// resetListing clears the totals that the next listing counts again.
func (c *Counters) resetListing() {
	for _, counter := range []*atomic.Uint64{
		&c.PlannedFileCount, &c.PlannedBytes, &c.FileCount, &c.TotalBytes, &c.SkippedCount, &c.FailedCount,
		&c.PresentBytes, &c.DuplicateBytes,
	} {
		counter.Store(0)
	}
}

// transfer is the state that the jobs of one Fetch or Read share.
type transfer struct {
	*Engine
	query    *pb.ResolveFetchRequest
	source   Source
	counters *Counters
	progress *watchdog.Clock
	// pin is nil for a read of one file, whose version does not depend on later pages.
	pin *VersionPin
	// bypassesWindows is set for a read of one block that smallReads has admitted.
	bypassesWindows bool
	// reportFallback, if set, receives the failure of an agent whose files have durable copies.
	reportFallback func(error)
	// endPreconnect, if set, precedes each origin phase, so that a late failure of preconnectSessions aborts no request.
	endPreconnect func()
	// abort ends all jobs, because the reader has lost access, the project has changed or the disk is full.
	abort context.CancelCauseFunc
	// hasStalled is set from the timeout of a job until the next block arrives. Meanwhile jobs try
	// each source once, so that a long listing does not multiply the timeout.
	hasStalled atomic.Bool
	// wasAdmitted is set once a job has had a share of the link of the reader's site.
	wasAdmitted atomic.Bool
	// abandonedAgents holds each agentID that has caused a timeout and has not answered since.
	abandonedAgents sync.Map
	// abandonedCollections maps the ID of each collection whose blocked read has caused a timeout to that error.
	abandonedCollections sync.Map
	seeds                seedCache
	keyTables            keyTableCache
	// fileKeys, if set, maps each *pb.Extent to its *pack.Key, for jobs that share the records of one
	// file. Like seeds, it bypasses no revocation.
	fileKeys *sync.Map
	tables   *tableCache
	// rangeEndBlock is the end of a range read, whose jobs are its parts. It is 0 in any other transfer.
	rangeEndBlock uint64
}

// SetReadAheadMemory makes range reads take their buffers, in bytes, from memory, which engines can
// share. It must precede the first read.
func (e *Engine) SetReadAheadMemory(memory *semaphore.Weighted) { e.readAheadMemory = memory }
