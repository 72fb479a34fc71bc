package operator

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/transport"
)

type fsckJSON struct {
	StripeCount    uint64 `json:"stripe_count"`
	CheckedCount   uint64 `json:"checked_count"`
	MissingCount   uint64 `json:"missing_count"`
	CorruptCount   uint64 `json:"corrupt_count"`
	OrphanCount    uint64 `json:"orphan_count"`
	ViolationCount uint64 `json:"violation_count"`
	PreservedCount uint64 `json:"preserved_count"`
	// UncheckedStores did not finish, so the counts do not cover them.
	UncheckedStores []string `json:"unchecked_stores"`
}

// fsckRun collects the results of the core and the stores, which check concurrently.
type fsckRun struct {
	session
	mutex  sync.Mutex
	result fsckJSON
	errs   []error
}

func newFsckCommand(environment *command.Environment) *cobra.Command {
	var siteName string
	fsckCommand := newCommand(environment, "fsck", "Check the fragment disks against the manifests and the placement rules", cobra.NoArgs,
		func(ctx context.Context, s session, _ []string) error {
			sites, err := s.getSites(ctx, siteName)
			if err != nil {
				return err
			}
			if siteName != "" && sites[0].State == pb.SiteState_SITE_STATE_LOST {
				return errcode.New(errcode.Unavailable, "site %s is lost, so its disks cannot be checked", siteName)
			}
			run := &fsckRun{session: s, result: fsckJSON{UncheckedStores: []string{}}}
			var checks sync.WaitGroup
			checks.Go(func() { run.checkManifests(ctx) })
			for _, site := range sites {
				for _, store := range site.Stores {
					if site.State != pb.SiteState_SITE_STATE_LOST && len(store.Disks) > 0 {
						checks.Go(func() { run.checkStore(ctx, site, store) })
					}
				}
			}
			checks.Wait()
			for _, site := range sites {
				if site.State == pb.SiteState_SITE_STATE_LOST && site.UsedBytes > 0 {
					s.PrintMessage("the counts omit %s of fragments at lost site %s; 'fedstore status' counts the degraded and unreadable stripes", humanize.IBytes(site.UsedBytes), site.Name)
				}
			}
			return run.printResult()
		})
	fsckCommand.Flags().StringVar(&siteName, "site", "", "check only the disks of this site")
	return fsckCommand
}

func (r *fsckRun) printProblems(source string, problems []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, problem := range problems {
		r.PrintMessage("%s: %s", source, problem)
	}
}

func (r *fsckRun) checkManifests(ctx context.Context) {
	last := &pb.CheckManifestsProgress{}
	err := receiveAll(ctx, r.Timeout, func(ctx context.Context) (grpc.ServerStreamingClient[pb.CheckManifestsProgress], error) {
		return pb.NewStorageMaintenanceClient(r.Core).CheckManifests(ctx, &pb.Empty{})
	}, func(progress *pb.CheckManifestsProgress) error {
		last = progress
		r.printProblems("manifests", progress.Problems)
		return nil
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.StripeCount = last.StripeCount
	r.result.ViolationCount += last.ViolationCount
	if err != nil {
		r.errs = append(r.errs, fmt.Errorf("check manifests: %w", err))
	}
}

func (r *fsckRun) checkStore(ctx context.Context, site *pb.StorageSite, store *pb.StorageStore) {
	name, last := store.Name+"@"+site.Name, &pb.CheckStoreProgress{}
	err := receiveAll(ctx, r.Timeout, func(ctx context.Context) (grpc.ServerStreamingClient[pb.CheckStoreProgress], error) {
		if _, err := r.Trust.WaitForSite(ctx, site.Name); err != nil {
			return nil, err
		}
		connection, err := r.Dialer.GetConnection(transport.GetStoreTarget(&pb.Group{Site: site.Name, Store: store.Name, StoreAddress: store.Address}), "")
		if err != nil {
			return nil, err
		}
		return pb.NewStoreMaintenanceClient(connection).CheckStore(ctx, &pb.CheckStoreRequest{})
	}, func(progress *pb.CheckStoreProgress) error {
		last = progress
		r.printProblems(name, progress.Problems)
		return nil
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.CheckedCount += last.CheckedCount
	r.result.MissingCount += last.MissingCount
	r.result.CorruptCount += last.CorruptCount
	r.result.OrphanCount += last.OrphanCount
	r.result.PreservedCount += last.PreservedCount
	r.result.ViolationCount += last.ViolationCount
	if err != nil {
		r.result.UncheckedStores = append(r.result.UncheckedStores, name)
		r.errs = append(r.errs, fmt.Errorf("check store %s: %w", name, err))
	}
}

func (r *fsckRun) printResult() error {
	result := r.result
	err := r.PrintResult(result, fmt.Sprintf("%d stripes, %d fragments checked: %d missing, %d corrupt, %d orphans, %d violations",
		result.StripeCount, result.CheckedCount, result.MissingCount, result.CorruptCount, result.OrphanCount, result.ViolationCount))
	if err != nil {
		return err
	}
	if result.PreservedCount > 0 {
		r.PrintMessage("%d fragments that no manifest names are kept, because they were written before a restore of the metadata", result.PreservedCount)
	}
	for _, err := range r.errs {
		r.PrintMessage("%v", err)
	}
	switch {
	case result.MissingCount+result.CorruptCount+result.OrphanCount+result.ViolationCount > 0:
		return errors.New("the check found problems")
	case len(r.errs) > 0:
		return errcode.New(errcode.Get(r.errs[0]), "the check is incomplete")
	default:
		return nil
	}
}
