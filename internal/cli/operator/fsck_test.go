package operator

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/store"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

const (
	adminSite, storeSite, lostSite = "site01", "site02", "site03"
	fragmentsPerGroup              = 3
)

// adminCore is the core from which fsck reads. Its manifests are independent of those at the store's core.
type adminCore struct {
	pb.UnimplementedDurabilityServer
	pb.UnimplementedStorageMaintenanceServer
	mutex  sync.Mutex
	stores []*pb.StorageStore
	// Each call of ListStripes returns the first of listings, and removes it unless it is the last.
	listings [][]*pb.Stripe
}

func (c *adminCore) setListings(listings ...[]*pb.Stripe) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.listings = listings
}

func (c *adminCore) GetStorageSites(context.Context, *pb.Empty) (*pb.StorageSites, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sites := []*pb.StorageSite{
		{Name: storeSite, Stores: c.stores}, {Name: lostSite, State: pb.SiteState_SITE_STATE_LOST},
	}
	return &pb.StorageSites{Sites: sites}, nil
}

func (*adminCore) CheckManifests(*pb.Empty, grpc.ServerStreamingServer[pb.CheckManifestsProgress]) error {
	return nil
}

func (c *adminCore) ListStripes(
	request *pb.ListStripesRequest, stream grpc.ServerStreamingServer[pb.StripePage],
) error {
	c.mutex.Lock()
	stripes := slices.Clone(c.listings[0])
	c.listings = c.listings[min(1, len(c.listings)-1):]
	c.mutex.Unlock()
	stripes = slices.DeleteFunc(stripes, func(stripe *pb.Stripe) bool { return stripe.Id <= request.StartAfter })
	slices.SortFunc(stripes, func(a, b *pb.Stripe) int { return cmp.Compare(a.Id, b.Id) })
	return stream.Send(&pb.StripePage{Stripes: stripes})
}

// fsckFixture has an administrator with one core, and a real store with another.
type fsckFixture struct {
	*testing.T
	federation *transporttest.Federation
	adminCore  *adminCore
	storeCore  *storetest.Core
	storeNode  *transporttest.Server
	diskPaths  []string
	options    fsckOptions
}

func newFsckFixture(t *testing.T) *fsckFixture {
	t.Parallel()
	f := &fsckFixture{T: t, federation: transporttest.NewFederation(t, adminSite, storeSite), adminCore: &adminCore{}}
	core := f.federation.NewServer(principal.Principal{Site: adminSite, Role: principal.RoleCore, Name: "core"})
	pb.RegisterDurabilityServer(core, f.adminCore)
	pb.RegisterStorageMaintenanceServer(core, f.adminCore)
	core.Start()
	core = f.federation.NewServer(principal.Principal{Site: storeSite, Role: principal.RoleCore, Name: "core"})
	f.storeCore = storetest.NewCore(core, &pb.Layout{DataGroupCount: 2, DataFragmentCount: fragmentsPerGroup - 1}, nil)
	f.storeCore.Update(func(state *storetest.State) { state.ListsStoreGroups = true })
	core.Start()
	f.storeNode = f.federation.NewServer(principal.Principal{Site: storeSite, Role: principal.RoleStore, Name: "store"})
	f.adminCore.stores = []*pb.StorageStore{
		{Name: "store", Address: f.storeNode.Target.Address, Disks: []*pb.StorageDisk{{}}},
	}
	return f
}

// startStore starts the real store, and returns the manifests of stripeCount stripes that it holds.
func (f *fsckFixture) startStore(stripeCount int) (stripes []*pb.Stripe) {
	for range fragmentsPerGroup {
		f.diskPaths = append(f.diskPaths, f.TempDir())
		_, err := disk.AssignDisk(f.diskPaths[len(f.diskPaths)-1], disklabel.Owner{Site: storeSite}, nil)
		require.NoError(f, err)
	}
	f.storeNode.Runtime.Config.Disks = f.diskPaths
	service, err := store.New(f.storeNode.Runtime)
	require.NoError(f, err)
	f.storeNode.Start(service)
	require.Eventually(f, func() bool {
		return storetest.Query(f.storeCore, func(state *storetest.State) bool {
			return state.PlaceGroup(storeSite) != nil
		})
	}, time.Minute, 5*time.Millisecond)
	writer := principal.Principal{Site: storeSite, Role: principal.RoleAgent, Name: "writer"}
	dialer := f.federation.NewDialer(writer)
	for range stripeCount {
		stripe := storetest.Query(f.storeCore, func(state *storetest.State) *pb.Stripe {
			lostGroup := &pb.Group{Site: lostSite, Fragments: []*pb.Fragment{{}}}
			groups := []*pb.Group{state.PlaceGroup(storeSite), lostGroup, lostGroup, lostGroup}
			stripe := &pb.Stripe{Id: state.LogIndex, Layout: state.Layout, PayloadSize: 1000, Groups: groups}
			state.Stripes[stripe.Id], state.Writer = proto.CloneOf(stripe), transport.ToSubject(writer)
			return stripe
		})
		geometry, err := erasure.GetStripeGeometry(stripe)
		require.NoError(f, err)
		data := bytes.Repeat([]byte{byte(stripe.Id)}, int(geometry.GetGroupSize()))
		acknowledgement, err := storeclient.PutGroup(f.Context(), dialer, stripe, 0, 0, bytes.NewReader(data))
		require.NoError(f, err)
		stripe.State, stripe.Groups[0].Fragments = pb.StripeState_STRIPE_STATE_COMMITTED, acknowledgement.Fragments
		f.storeCore.Update(func(state *storetest.State) { state.Stripes[stripe.Id] = proto.CloneOf(stripe) })
		stripes = append(stripes, stripe)
	}
	return stripes
}

// listFiles returns the paths of the stripe's fragments.
func (f *fsckFixture) listFiles(stripe *pb.Stripe) (paths []string) {
	for _, diskPath := range f.diskPaths {
		matches, err := filepath.Glob(filepath.Join(diskPath, "fragments", "*", fmt.Sprint(stripe.Id)))
		require.NoError(f, err)
		paths = append(paths, matches...)
	}
	return paths
}

// deleteAtStoreCore deletes stripe from the store's core only, and queues the deletion of its fragments.
func (f *fsckFixture) deleteAtStoreCore(stripe *pb.Stripe) {
	f.storeCore.Update(func(state *storetest.State) {
		delete(state.Stripes, stripe.Id)
		state.RetireGroup(stripe, 0)
	})
}

// requireResult runs fsck while the administrator's core serves listings, and returns the messages.
func (f *fsckFixture) requireResult(expectedExitCode int, expected fsckJSON, listings ...[]*pb.Stripe) string {
	f.Helper()
	f.adminCore.setListings(listings...)
	var stdout, stderr bytes.Buffer
	environment := &command.Environment{JSON: true, Timeout: time.Minute, Stdout: &stdout, Stderr: &stderr}
	admin := f.federation.NewProfile(principal.Principal{Site: adminSite, Role: principal.RoleAdmin, Name: "admin"})
	err := runFsck(f.Context(), session{environment, admin}, f.options)
	require.Equal(f, expectedExitCode, errcode.GetExitCode(err), "%v: %s%s", err, &stdout, &stderr)
	var actual fsckJSON
	require.NoError(f, json.Unmarshal(stdout.Bytes(), &actual))
	expected.UncheckedStores = append([]string{}, expected.UncheckedStores...)
	require.Equal(f, expected, actual, "%s", &stderr)
	return stderr.String()
}

func TestFsckFailsIfTheStoreDeletedRequiredFragments(t *testing.T) {
	f := newFsckFixture(t)
	stripes := f.startStore(3)
	f.requireResult(0, fsckJSON{RequiredCount: 9, CheckedCount: 9}, stripes)

	f.deleteAtStoreCore(stripes[1])
	require.Eventually(t, func() bool { return f.listFiles(stripes[1]) == nil }, time.Minute, 5*time.Millisecond)
	messages := f.requireResult(1, fsckJSON{RequiredCount: 9, CheckedCount: 6, UnverifiedCount: 3}, stripes)
	for _, fragment := range stripes[1].Groups[0].Fragments {
		require.Contains(t, messages, fmt.Sprintf("store@site02: disk %d: 1 fragments that the manifests require were "+
			"not verified, such as that of stripe %d", fragment.DiskId, stripes[1].Id))
	}
}

func TestFsckComparesEveryFieldOfAFragment(t *testing.T) {
	f := newFsckFixture(t)
	stripes := f.startStore(2)
	for _, test := range []struct {
		fragmentCount uint64
		change        func(groups []*pb.Group)
	}{
		{1, func(groups []*pb.Group) { groups[0].Fragments[1].Hash[0]++ }},
		{1, func(groups []*pb.Group) { groups[0].Fragments[1].DiskId++ }},
		{2, func(groups []*pb.Group) { slices.Reverse(groups[0].Fragments) }},
		{3, func(groups []*pb.Group) { groups[0].Generation++ }},
		{3, slices.Reverse[[]*pb.Group]},
	} {
		changed := proto.CloneOf(stripes[0])
		test.change(changed.Groups)
		expected := fsckJSON{
			RequiredCount: 6, CheckedCount: 6, UnverifiedCount: test.fragmentCount, UnexpectedCount: test.fragmentCount,
		}
		f.requireResult(1, expected, []*pb.Stripe{changed, stripes[1]})
	}
}

func TestFsckFailsIfItsOwnCoreLacksAManifest(t *testing.T) {
	f := newFsckFixture(t)
	stripes := f.startStore(2)
	f.requireResult(1, fsckJSON{RequiredCount: 3, CheckedCount: 6, UnexpectedCount: 3}, stripes[:1])
	f.requireResult(1, fsckJSON{RequiredCount: 3, CheckedCount: 6, UnexpectedCount: 3}, stripes[1:])
}

func TestFsckCountsMoreDifferencesThanOneRecheckHolds(t *testing.T) {
	f := newFsckFixture(t)
	stripes := f.startStore(130)
	for index := range uint64(maxDifferenceCount + 10) {
		absent := proto.CloneOf(stripes[0])
		absent.Id = 1000 + index + index/500*2*maxSkippedStripeCount
		stripes = append(stripes, absent)
	}
	const absentCount = 3 * (maxDifferenceCount + 10)
	expected := fsckJSON{RequiredCount: 390 + absentCount, CheckedCount: 390, UnverifiedCount: absentCount}
	f.requireResult(1, expected, stripes)
}

func TestFsckIgnoresConcurrentChanges(t *testing.T) {
	f := newFsckFixture(t)
	stripes := f.startStore(3)
	beforeRepair := proto.CloneOf(stripes[1])
	beforeRepair.Groups[0].Generation--
	// Stripe 0 is committed, stripe 1 repaired and stripe 2 deleted, each just after a read of the manifests.
	for _, staleCount := range []int{1, 2} {
		f.deleteAtStoreCore(stripes[2])
		listings := append(slices.Repeat([][]*pb.Stripe{{beforeRepair, stripes[2]}}, staleCount), stripes[:2])
		f.requireResult(0, fsckJSON{RequiredCount: 6, CheckedCount: 6}, listings...)
		require.Empty(t, f.listFiles(stripes[2]))
	}
}

func TestFsckChecksAStoreThatOnlyAManifestNames(t *testing.T) {
	f := newFsckFixture(t)
	f.adminCore.stores = nil
	stripes := f.startStore(2)
	f.requireResult(0, fsckJSON{RequiredCount: 6, CheckedCount: 6}, stripes)
	for _, path := range f.listFiles(stripes[0]) {
		require.NoError(t, os.Remove(path))
	}
	f.requireResult(1, fsckJSON{RequiredCount: 6, CheckedCount: 3, UnverifiedCount: 3}, stripes)
	f.storeNode.Stop()
	expected := fsckJSON{RequiredCount: 6, UncheckedStores: []string{"store@site02"}, ResumeAfter: new(uint64(0))}
	f.requireResult(4, expected, stripes)
}

func TestFsckWithNamesOnlyReadsNoData(t *testing.T) {
	f := newFsckFixture(t)
	stripes := f.startStore(2)
	path := f.listFiles(stripes[0])[0]
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[len(data)-1]++
	require.NoError(t, os.WriteFile(path, data, 0o600))
	// At this rate, a check that reads data would not end.
	f.options = fsckOptions{isNamesOnly: true, diskRate: 1}
	require.Contains(t, f.requireResult(0, fsckJSON{RequiredCount: 6, CheckedCount: 6}, stripes), "does not find damage")

	// Without a second fragment the group cannot be corrected, so the result does not depend on timing.
	require.NoError(t, os.Remove(f.listFiles(stripes[1])[0]))
	require.NoError(t, os.Remove(f.listFiles(stripes[1])[0]))
	f.requireResult(1, fsckJSON{RequiredCount: 6, CheckedCount: 6, MissingCount: 2}, stripes)
}

func TestFsckStartsAfterAStripe(t *testing.T) {
	f := newFsckFixture(t)
	stripes := f.startStore(3)
	for _, path := range f.listFiles(stripes[1]) {
		require.NoError(t, os.Remove(path))
	}
	f.options.startAfter = stripes[1].Id
	f.requireResult(0, fsckJSON{RequiredCount: 3, CheckedCount: 3}, stripes)
	f.options.startAfter = stripes[0].Id
	f.requireResult(1, fsckJSON{RequiredCount: 6, CheckedCount: 6, MissingCount: 3}, stripes)
}

// failingStore lists groups, and then fails.
type failingStore struct {
	pb.UnimplementedStoreMaintenanceServer
	groups []*pb.StoreGroup
}

func (failingStore) CheckStripes(*pb.CheckStripesRequest, grpc.ServerStreamingServer[pb.CheckStoreProgress]) error {
	return nil
}

func (s failingStore) CheckStore(
	_ *pb.CheckStoreRequest, stream grpc.ServerStreamingServer[pb.CheckStoreProgress],
) error {
	return cmp.Or(stream.Send(&pb.CheckStoreProgress{Groups: s.groups}), errcode.New(errcode.Unavailable, "stopping"))
}

func TestUnfinishedFsckNamesWhereToResume(t *testing.T) {
	f := newFsckFixture(t)
	var stripes []*pb.Stripe
	var groups []*pb.StoreGroup
	for _, id := range []uint64{10, 20, 30, 40} {
		group := &pb.Group{Site: storeSite, Store: "store", Fragments: []*pb.Fragment{{}}}
		stripes = append(stripes, &pb.Stripe{
			Id: id, State: pb.StripeState_STRIPE_STATE_COMMITTED, Groups: []*pb.Group{group},
		})
		groups = append(groups, &pb.StoreGroup{Stripe: &pb.Stripe{Id: id}, Group: group})
	}
	pb.RegisterStoreMaintenanceServer(f.storeNode, failingStore{groups: groups[:2]})
	f.storeNode.Start()
	expected := fsckJSON{
		RequiredCount: 4, CheckedCount: 2, UncheckedStores: []string{"store@site02"}, ResumeAfter: new(uint64(20)),
	}
	require.Contains(t, f.requireResult(4, expected, stripes), "--start-after 20")
}
