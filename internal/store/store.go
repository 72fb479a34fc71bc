// Package store keeps fragments on the disks of one node.
//
// It accepts a group only from the publisher that holds its reservation, and acknowledges it, with
// signed hashes, only after its files and directories are synced. It never holds two groups of a
// stripe, or two fragments of a stripe on one disk. It deletes a fragment only when the durability log
// shows its generation to be dead. Every read is authorized by a core and verified by checksums, and
// is rebuilt from local parity around one lost or corrupt fragment.
package store

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/erasure"
	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/identity"
	"github.com/fedstore/fedstore/internal/node"
	"github.com/fedstore/fedstore/internal/pb"
)

const (
	// reportInterval is a fifth of the silence after which the core considers a store down.
	reportInterval = 2 * time.Second
	// coreTimeout bounds a call to the cores, with its retries. It covers an election.
	coreTimeout = 20 * time.Second
)

// server is the state of a running store.
type server struct {
	principal   identity.Principal
	credentials *identity.Credentials
	address     string
	durability  pb.DurabilityClient
	catalog     pb.CatalogClient
	logger      *slog.Logger
	disks       *diskSet
	locks       stripeLocks

	// deletionLogIndex is a durability log index at which every fragment that the store has ever
	// confirmed as deleted is retired. An upload needs a view at least that new. It is valid once
	// ready is closed.
	deletionLogIndex atomic.Uint64
	ready            chan struct{}
	markReady        func()
	// deletionsPending receives a value when the core may have fragments to delete.
	deletionsPending chan struct{}
	damageLogLimit   rate.Sometimes
}

// New opens the configured disks and registers the store's handlers.
func New(runtime *node.Runtime) (node.Service, error) {
	s, err := newServer(runtime, osFileSystem{})
	if err != nil {
		return nil, err
	}
	return s.run, nil
}

func newServer(runtime *node.Runtime, files fileSystem) (*server, error) {
	s := &server{
		principal: runtime.Principal, credentials: runtime.Credentials, address: runtime.Config.AdvertiseAddress,
		durability: pb.NewDurabilityClient(runtime.Core), catalog: pb.NewCatalogClient(runtime.Core), logger: runtime.Logger,
		disks: &diskSet{files: files, site: runtime.Principal.Site, allowSharedDevice: runtime.Config.AllowSharedDevice, logger: runtime.Logger},
		locks: stripeLocks{holders: map[uint64]*stripeLock{}},
		ready: make(chan struct{}), deletionsPending: make(chan struct{}, 1),
		damageLogLimit: rate.Sometimes{Interval: time.Second},
	}
	s.markReady = sync.OnceFunc(func() { close(s.ready) })
	if err := s.disks.open(runtime.Config.Disks); err != nil {
		return nil, err
	}
	runtime.Server.HandleBulk("PUT /v1/groups/{stripe}/{group}/{generation}/{log_index}", s.handleUpload)
	runtime.Server.HandleBulk("GET /v1/uploads/{stripe}", s.handleUploadStatus)
	runtime.Server.HandleBulk("POST /v1/read", s.handleRead)
	return s, nil
}

func (s *server) run(ctx context.Context) error {
	var loops sync.WaitGroup
	for _, target := range s.disks.disks {
		// A check of a hung disk must not block shutdown, so these are not awaited.
		go s.disks.monitor(ctx, target)
	}
	loops.Go(func() { s.runReports(ctx) })
	loops.Go(func() { s.runDeletions(ctx) })
	loops.Wait()
	return nil
}

// runReports sends the heartbeat, and sends it early when a disk changes.
func (s *server) runReports(ctx context.Context) {
	ticker := time.NewTicker(reportInterval)
	defer ticker.Stop()
	for wasFailing := false; ; {
		err := s.sendReport(ctx)
		if err != nil && !wasFailing && ctx.Err() == nil {
			s.logger.Warn("reporting to the core failed; retrying", "error", err)
		}
		wasFailing = err != nil
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-s.disks.changed:
		}
	}
}

func (s *server) sendReport(ctx context.Context) error {
	// A short timeout keeps retries from delivering an old state of the disks.
	ctx, cancel := context.WithTimeout(ctx, 2*reportInterval)
	defer cancel()
	response, err := s.durability.ReportStore(ctx, &pb.ReportStoreRequest{
		Address: s.address, PublicKey: s.credentials.GetPublicKey(), Disks: s.disks.getReports(),
	})
	if err == nil && (response.GetHasDeletions() || !s.isReady()) {
		select {
		case s.deletionsPending <- struct{}{}:
		default:
		}
	}
	return err
}

func (s *server) isReady() bool {
	select {
	case <-s.ready:
		return true
	default:
		return false
	}
}

func (s *server) runDeletions(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.deletionsPending:
		}
		for {
			deletedCount, err := s.runDeletionPass(ctx)
			if err != nil && ctx.Err() == nil {
				s.logger.Warn("deleting retired fragments failed", "error", err)
			}
			if err != nil || deletedCount == 0 {
				break
			}
		}
	}
}

func (s *server) isLocal(group *pb.Group) bool {
	return group.GetSite() == s.principal.Site && group.GetStore() == s.principal.Name
}

func newGroupLocation(stripe *pb.Stripe, groupIndex int, group *pb.Group) (groupLocation, error) {
	geometry, err := erasure.GetStripeGeometry(stripe)
	if err != nil {
		return groupLocation{}, err
	}
	if len(group.GetFragments()) != geometry.GetFragmentCount() {
		return groupLocation{}, errcode.New(errcode.Other, "group %d of stripe %d has %d fragments, expected %d",
			groupIndex, stripe.GetId(), len(group.GetFragments()), geometry.GetFragmentCount())
	}
	return groupLocation{stripe.GetId(), groupIndex, geometry, group}, nil
}
