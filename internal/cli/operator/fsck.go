package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/state/placement"
)

type fsckJSON struct {
	StripeCount uint64 `json:"stripe_count"`
	// RequiredCount fragments are in the manifests that the administrator's core lists.
	RequiredCount  uint64 `json:"required_count"`
	CheckedCount   uint64 `json:"checked_count"`
	MissingCount   uint64 `json:"missing_count"`
	CorruptCount   uint64 `json:"corrupt_count"`
	OrphanCount    uint64 `json:"orphan_count"`
	ViolationCount uint64 `json:"violation_count"`
	// UnverifiedCount fragments are required, and their store finished its check without them.
	UnverifiedCount uint64 `json:"unverified_count"`
	// UnexpectedCount fragments are not required, although the manifests at their store's core have them.
	UnexpectedCount uint64 `json:"unexpected_count"`
	PreservedCount  uint64 `json:"preserved_count"`
	// UncheckedStores did not finish, so the counts of problems do not cover them.
	UncheckedStores []string `json:"unchecked_stores"`
	// ResumeAfter is the --start-after that completes an unfinished check, and null after a finished one.
	ResumeAfter *uint64 `json:"resume_after"`
}

// defaultFsckRate leaves two thirds of a hard disk to readers and repairs.
const defaultFsckRate = 64 << 20

// fsckOptions has the flags of fsck.
type fsckOptions struct {
	siteName    string
	startAfter  uint64
	isNamesOnly bool
	diskRate    command.ByteSize
}

func (o fsckOptions) toCheckOptions() *pb.CheckOptions {
	return &pb.CheckOptions{NamesOnly: o.isNamesOnly, DiskBytesPerSecond: uint64(o.diskRate)}
}

// fsckRun collects the results of the core and the stores, which check concurrently.
type fsckRun struct {
	session
	fsckOptions
	lostSites map[string]bool
	// lostStores is by getStoreName.
	lostStores map[string]bool
	// lastStripeID is that of the last manifest that was compared.
	lastStripeID uint64
	// mutex guards result.StripeCount, result.ViolationCount, errs and the standard error.
	mutex  sync.Mutex
	result fsckJSON
	errs   []error
}

func newFsckCommand(environment *command.Environment) *cobra.Command {
	options := fsckOptions{diskRate: defaultFsckRate}
	fsckCommand := newCommand(environment, "fsck", "Check the fragment disks against the manifests and the placement rules", cobra.NoArgs,
		func(ctx context.Context, s session, _ []string) error { return runFsck(ctx, s, options) })
	flags := fsckCommand.Flags()
	flags.StringVar(&options.siteName, "site", "", "check only the disks of this site")
	flags.BoolVar(&options.isNamesOnly, "names-only", false,
		"check the names, sizes and headers of the fragments, and read none of their data")
	flags.Var(&options.diskRate, "disk-rate", "bytes to read from each disk per second; 0 for no limit")
	flags.Uint64Var(&options.startAfter, "start-after", 0, "resume a check after the stripe with this `ID`")
	return fsckCommand
}

func runFsck(ctx context.Context, s session, options fsckOptions) error {
	siteName := options.siteName
	sites, err := s.getSites(ctx, siteName)
	if err != nil {
		return err
	}
	if siteName != "" && sites[0].State == pb.SiteState_SITE_STATE_LOST {
		return errcode.New(errcode.Unavailable, "site %s is lost, so its disks cannot be checked", siteName)
	}
	run := &fsckRun{
		session: s, fsckOptions: options, lastStripeID: options.startAfter, lostSites: map[string]bool{},
		lostStores: map[string]bool{}, result: fsckJSON{UncheckedStores: []string{}},
	}
	stores := run.probeStores(ctx, sites)
	var checks sync.WaitGroup
	checks.Go(func() { run.checkManifests(ctx) })
	run.addError("compare fragments with manifests", run.compareFragments(ctx, stores))
	checks.Wait()
	for _, name := range slices.Sorted(maps.Keys(stores)) {
		run.addStoreResult(stores[name])
	}
	if len(run.errs) > 0 {
		run.result.ResumeAfter = new(run.getResumePosition(stores))
	}
	for _, site := range sites {
		if run.lostSites[site.Name] && site.UsedBytes > 0 {
			s.PrintMessage("the counts omit %s of fragments at lost site %s; "+
				"'fedstore status' counts the degraded and unreadable stripes", humanize.IBytes(site.UsedBytes), site.Name)
		}
	}
	return run.printResult()
}

// getResumePosition returns the stripe ID up to which every store has been checked.
func (r *fsckRun) getResumePosition(stores map[string]*storeCheck) uint64 {
	position := r.lastStripeID
	for _, store := range stores {
		position = min(position, store.finishedStripeID)
	}
	return position
}

// probeStores records the lost sites and stores, and returns by name the other stores with disks.
func (r *fsckRun) probeStores(ctx context.Context, sites []*pb.StorageSite) map[string]*storeCheck {
	stores := map[string]*storeCheck{}
	var probes sync.WaitGroup
	for _, site := range sites {
		r.lostSites[site.Name] = site.State == pb.SiteState_SITE_STATE_LOST
		for _, store := range site.Stores {
			location := &pb.Group{Site: site.Name, Store: store.Name, StoreAddress: store.Address}
			if placement.IsStoreLost(store) {
				r.lostStores[getStoreName(location)] = true
				if slices.ContainsFunc(store.Disks, func(disk *pb.StorageDisk) bool { return disk.UsedBytes > 0 }) {
					r.PrintMessage("the counts omit the fragments of lost store %s; "+
						"'fedstore status' counts the degraded and unreadable stripes", getStoreName(location))
				}
			} else if !r.lostSites[site.Name] && len(store.Disks) > 0 {
				check := newStoreCheck(r, location)
				stores[check.name] = check
				probes.Go(func() { check.probeStore(ctx) })
			}
		}
	}
	probes.Wait()
	return stores
}

// listRequiredFragments returns, by store name, what stripe requires of the sites that the run covers.
// stripe may be nil.
func (r *fsckRun) listRequiredFragments(stripe *pb.Stripe) map[string][]fragmentRecord {
	if stripe.GetState() != pb.StripeState_STRIPE_STATE_COMMITTED {
		return nil
	}
	required := map[string][]fragmentRecord{}
	for groupIndex, group := range stripe.Groups {
		name := getStoreName(group)
		if !r.lostSites[group.Site] && !r.lostStores[name] && cmp.Or(r.siteName, group.Site) == group.Site {
			required[name] = append(required[name], listFragmentRecords(stripe.Id, uint32(groupIndex), group)...)
		}
	}
	return required
}

func (r *fsckRun) addError(operation string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.errs = append(r.errs, fmt.Errorf("%s: %w", operation, err))
	}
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

func (r *fsckRun) addStoreResult(store *storeCheck) {
	r.result.RequiredCount += store.requiredCount
	r.result.CheckedCount += store.checkedCount
	r.result.MissingCount += store.progress.GetMissingCount()
	r.result.CorruptCount += store.progress.GetCorruptCount()
	r.result.OrphanCount += store.progress.GetOrphanCount()
	r.result.PreservedCount += store.progress.GetPreservedCount()
	r.result.ViolationCount += store.progress.GetViolationCount()
	r.result.UnverifiedCount += store.unverified.reportDisks(r, store.name,
		"that the manifests require were not verified")
	r.result.UnexpectedCount += store.unexpected.reportDisks(r, store.name,
		"are in the manifests at the store's core, but not in those at yours")
	if err := cmp.Or(store.err, store.recheckError); err != nil {
		r.result.UncheckedStores = append(r.result.UncheckedStores, store.name)
		r.addError(fmt.Sprintf("check store %s, which must hold %d fragments", store.name, store.requiredCount), err)
	}
}

func (r *fsckRun) printResult() error {
	result := r.result
	err := r.PrintResult(result, fmt.Sprintf("%d stripes, %d fragments required, %d checked: "+
		"%d missing, %d corrupt, %d orphans, %d violations, %d unverified, %d unexpected",
		result.StripeCount, result.RequiredCount, result.CheckedCount, result.MissingCount, result.CorruptCount,
		result.OrphanCount, result.ViolationCount, result.UnverifiedCount, result.UnexpectedCount))
	if err != nil {
		return err
	}
	if result.PreservedCount > 0 {
		r.PrintMessage("%d fragments that no manifest names are kept, because they were written before a restore of the metadata", result.PreservedCount)
	}
	for _, err := range r.errs {
		r.PrintMessage("%v", err)
	}
	if r.isNamesOnly {
		r.PrintMessage("--names-only does not find damage inside a fragment")
	}
	if r.startAfter > 0 {
		r.PrintMessage("the fragments of stripes up to %d were left out", r.startAfter)
	}
	if result.ResumeAfter != nil && *result.ResumeAfter > 0 {
		r.PrintMessage("to continue, repeat the command with --start-after %d", *result.ResumeAfter)
	}
	switch {
	case result.UnverifiedCount+result.UnexpectedCount > 0:
		return errors.New("the checked fragments differ from the required ones; the cores' replicas may differ")
	case result.MissingCount+result.CorruptCount+result.OrphanCount+result.ViolationCount > 0:
		return errors.New("the check found problems")
	case len(r.errs) > 0:
		return errcode.New(errcode.Get(r.errs[0]), "the check is incomplete")
	default:
		return nil
	}
}
