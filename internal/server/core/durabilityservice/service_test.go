package durabilityservice

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/dev/servicetest"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold/thresholdtest"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// fixture is a servicetest.Fixture whose core serves every RPC, without its loops.
type fixture struct {
	*servicetest.Fixture
	*service
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Fixture: servicetest.NewFixture(t)}
	f.service = registerService(f.Server.Runtime, f.Replica.Node, f.KeyMonitor, f.AuditLog, nil)
	f.Server.Start()
	for _, site := range f.SiteNames {
		f.sendReport(site, f.NewReport(site))
	}
	return f
}

func (f *fixture) newClient(site string, role principal.Role, name string) pb.DurabilityClient {
	return pb.NewDurabilityClient(f.Federation.NewProfile(principal.Principal{Site: site, Role: role, Name: name}).Core)
}

// sendReport returns the store's record after report, and whether the report reached the log.
func (f *fixture) sendReport(site string, report *pb.ReportStoreRequest) (*pb.StorageStore, bool) {
	before := f.replica.GetAppliedIndex(raftgroup.Durability)
	_, err := f.newClient(site, principal.RoleStore, "store").ReportStore(f.GetContext(), report)
	require.NoError(f.T, err)
	state, err := f.replica.OpenCurrentSnapshot(f.GetContext())
	require.NoError(f.T, err)
	defer state.Close()
	return state.Table.GetStore(site, "store"), state.AppliedIndex > before
}

func (f *fixture) reserveStripe(agent pb.DurabilityClient) (*pb.ReserveStripesResponse, error) {
	return agent.ReserveStripes(f.GetContext(), &pb.ReserveStripesRequest{SessionId: 1, RequestId: []byte("r"), CollectionId: f.CollectionID, PayloadSizes: []uint64{1000}})
}

func TestEveryCallRefusesOtherRoles(t *testing.T) {
	f := newFixture(t)
	permittedRoles := map[string]string{
		"ReportForeground": "store agent core",
		"ReportStore":      "store", "ListDeletions": "store", "ConfirmDeletions": "store", "ReserveStripes": "agent", "ReassignGroups": "agent",
		"CommitStripe": "agent", "AbortStripe": "agent", "RenewSession": "agent", "EndSession": "agent", "ExtendRetention": "agent", "GetStripe": "agent store gateway",
		"MarkProtectedPaths": "agent", "GetRepairManifest": "store",
		"ListStripes": "admin", "GetFederationStatus": "admin", "ListRepairs": "store", "FinishRepairs": "store", "ReportDamage": "store", "AdoptGroup": "store",
		"ListStoreGroups": "store", "AcquireBandwidth": "store agent", "GetStorageSites": "admin gateway", "CheckManifests": "admin",
		"ChangeDisk": "admin", "ApproveRelease": "admin", "DeclareStoreLost": "admin", "UpdateCopies": "user admin",
		"ListStoreOutages": "user admin",
	}
	for _, role := range []principal.Role{principal.RoleUser, principal.RoleAdmin, principal.RoleAgent, principal.RoleCore, principal.RoleGateway, principal.RoleStore} {
		core := f.Federation.NewProfile(principal.Principal{Site: "site01", Role: role, Name: "alice-agent"}).Core
		for _, service := range []grpc.ServiceDesc{pb.Durability_ServiceDesc, pb.Repair_ServiceDesc, pb.StorageMaintenance_ServiceDesc} {
			var methods []string
			for _, method := range service.Methods {
				methods = append(methods, method.MethodName)
			}
			for _, stream := range service.Streams {
				methods = append(methods, stream.StreamName)
			}
			for _, method := range methods {
				require.Contains(t, permittedRoles, method)
				if !strings.Contains(permittedRoles[method], string(role)) {
					err := core.Invoke(f.GetContext(), "/"+service.ServiceName+"/"+method, &pb.Empty{}, &pb.Empty{})
					require.Equal(t, errcode.Denied, errcode.Get(err), "%s as %s: %v", method, role, err)
				}
			}
		}
	}
}

func TestOnlyThePublisherOfAnEnabledOwnerWrites(t *testing.T) {
	f := newFixture(t)
	alice, bob := f.newClient("site01", principal.RoleAgent, "alice-agent"), f.newClient("site01", principal.RoleAgent, "bob-agent")
	reservation, err := f.reserveStripe(alice)
	require.NoError(t, err)
	retry, err := f.reserveStripe(alice)
	require.NoError(t, err)
	require.True(t, proto.Equal(reservation.Stripes[0], retry.Stripes[0]))
	for _, group := range reservation.Stripes[0].Groups {
		require.NotEqual(t, "site01", group.Site)
		require.Equal(t, group.Site+".invalid:7402", group.StoreAddress)
	}

	_, reserveErr := f.reserveStripe(bob)
	_, getErr := bob.GetStripe(f.GetContext(), &pb.GetStripeRequest{StripeId: 1, MinLogIndex: reservation.LogIndex})
	_, commitErr := bob.CommitStripe(f.GetContext(), &pb.CommitStripeRequest{SessionId: 1, StripeId: 1})
	_, endErr := bob.EndSession(f.GetContext(), &pb.SessionRequest{SessionId: 1})
	f.Members.DisableUser("site01", "alice")
	_, disabledErr := f.reserveStripe(alice)
	for i, err := range []error{reserveErr, getErr, commitErr, endErr, disabledErr} {
		require.Equal(t, errcode.Denied, errcode.Get(err), "call %d: %v", i, err)
	}
}

func TestCommitChecksSignaturesCapsuleAndLossTolerance(t *testing.T) {
	f := newFixture(t)
	alice := f.newClient("site01", principal.RoleAgent, "alice-agent")
	reservation, err := f.reserveStripe(alice)
	require.NoError(t, err)
	stripe, request := reservation.Stripes[0], &pb.CommitStripeRequest{SessionId: 1, StripeId: 1}
	for groupIndex, group := range stripe.Groups {
		acknowledgement := durabilitytest.NewAcknowledgement(stripe.Id, groupIndex, group)
		acknowledgement.Signature = f.StoreKeys[group.Site].Sign(erasure.EncodeAcknowledgement(acknowledgement))
		request.Acknowledgements = append(request.Acknowledgements, acknowledgement)
	}
	sealCapsule := func(epoch *pb.KeyEpoch, stripeID uint64) []byte {
		sealer, err := pack.NewSealer(epoch.PublicKey, stripeID, pack.NewSeed())
		require.NoError(t, err)
		return sealer.GetPackCapsule()
	}
	damaged := sealCapsule(f.KeyEpoch, stripe.Id)
	require.NoError(t, f.writer.VerifyPackCapsule(t.Context(), stripe, damaged))
	damaged[0] ^= 1
	otherKey := thresholdtest.Generate(t, 2, "a", "b").Epoch
	invalid := [][]byte{damaged, sealCapsule(f.KeyEpoch, stripe.Id+1), sealCapsule(otherKey, stripe.Id)}
	for _, request.PackCapsule = range invalid {
		_, err = alice.CommitStripe(f.GetContext(), request)
		require.Equal(t, errcode.Invalid, errcode.Get(err))
		require.ErrorContains(t, err, "pack_capsule is damaged")
	}

	request.ItemsChecksum = new(pack.SumItems(request.Items) + 1)
	_, err = alice.CommitStripe(f.GetContext(), request)
	require.ErrorContains(t, err, "differ from items_checksum")
	request.ItemsChecksum = nil

	request.Acknowledgements[1].Fragments[0].Hash[0]++
	request.Acknowledgements[2].Signature = f.StoreKeys[stripe.Groups[0].Site].Sign(erasure.EncodeAcknowledgement(request.Acknowledgements[2]))
	response, err := alice.CommitStripe(f.GetContext(), request)
	require.NoError(t, err)
	require.Equal(t, []uint32{1, 2}, response.StaleGroupIndexes)

	require.ErrorContains(t, f.health.CheckLossTolerance(0, f.health.IsPresumedLive), "would not survive two more site losses",
		"the fixture has one voter")
}

func TestHeartbeatReachesTheLogOnlyWithAChange(t *testing.T) {
	f := newFixture(t)
	report := f.NewReport("site02")
	report.Disks[0].FreeBytes, report.Disks[1].CapacityBytes = 49<<30, 101<<30
	_, isLogged := f.sendReport("site02", report)
	require.False(t, isLogged)

	report.Disks[0].FreeBytes = 2 << 30
	store, isLogged := f.sendReport("site02", report)
	require.True(t, isLogged && !store.Disks[0].Full, "other files have taken the room for repair")
	report.Disks[0].FreeBytes = 7 << 28
	_, isLogged = f.sendReport("site02", report)
	require.False(t, isLogged)

	report.Disks[0].FreeBytes, report.Disks[2] = 1<<20, &pb.DiskReport{Failed: true}
	store, isLogged = f.sendReport("site02", report)
	require.True(t, isLogged && store.Disks[0].Full && store.Disks[2].Failed)
	report.Disks[0].FreeBytes = 3 << 29
	_, isLogged = f.sendReport("site02", report)
	require.False(t, isLogged, "a full disk needs twice the reserve to take writes again")
}

func TestControllerTimesOutOnlyWhatItObserved(t *testing.T) {
	f := newFixture(t)
	_, err := f.reserveStripe(f.newClient("site01", principal.RoleAgent, "alice-agent"))
	require.NoError(t, err)
	c, now := &controller{service: f.service}, time.Now()
	runPasses := func(count int, interval time.Duration) (isStoreDown, isReserved bool) {
		for range count {
			now = now.Add(interval)
			require.NoError(t, f.replica.CatchUp(f.GetContext()))
			require.NoError(t, c.runPass(f.GetContext(), now))
		}
		state, err := f.replica.OpenCurrentSnapshot(f.GetContext())
		require.NoError(t, err)
		defer state.Close()
		stripe, err := stripestate.GetStripe(state, 1)
		require.NoError(t, err)
		require.False(t, state.Table.GetStore("site02", "store").Down, "each core judges only its own site's stores")
		return state.Table.GetStore("site01", "store").Down, stripe != nil
	}
	isStoreDown, isReserved := runPasses(3, time.Hour) // the core was paused
	require.True(t, !isStoreDown && isReserved)
	isStoreDown, isReserved = runPasses(20, time.Second)
	require.True(t, isStoreDown && isReserved)
	_, isReserved = runPasses(41, time.Second)
	require.False(t, isReserved)
}
