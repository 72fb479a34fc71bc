package durabilityservice

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/consensus/consensustest"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold/thresholdtest"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/core/audit"
	"github.com/fedstore/fedstore/internal/server/core/keyservice"
	"github.com/fedstore/fedstore/internal/state/access"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/index"
)

const setKeyEpochCommand = "set key epoch"

// fixture is one core, without its loops, of a federation of six sites with registered stores.
type fixture struct {
	*service
	t            *testing.T
	federation   *transporttest.Federation
	members      *membershiptest.Builder
	storeKeys    map[string]*identity.Credentials
	collectionID uint64
	keyEpoch     *pb.KeyEpoch
	// accessPause blocks the machine of the access group while it is locked.
	accessPause sync.Mutex
	// observeDurability, if set, is called before each entry of the durability group is applied.
	observeDurability atomic.Pointer[func()]
	// appliesVersion3 selects the rules of version.V3 for the entries of the durability group.
	appliesVersion3 atomic.Bool
}

func (f *fixture) applyDurability(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
	if observe := f.observeDurability.Load(); observe != nil {
		(*observe)()
	}
	if f.appliesVersion3.Load() {
		command := &pb.DurabilityCommand{}
		err := proto.Unmarshal(entry.Command, command)
		if err == nil {
			entry.Version, command.FormatVersion = version.V3, durability.GetFormatVersion(version.V3)
			entry.Command, err = proto.Marshal(command)
		}
		if err != nil {
			return nil, err
		}
	}
	return durability.Apply(tx, entry)
}

func (f *fixture) applyAccess(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
	f.accessPause.Lock()
	defer f.accessPause.Unlock()
	if string(entry.Command) == setKeyEpochCommand {
		return nil, kv.SetMessage(tx, []byte("kc"), f.keyEpoch)
	}
	return access.Apply(tx, entry)
}

func newFixture(t *testing.T) *fixture {
	var names []string
	var sites []*pb.Site
	for i := range 6 {
		names = append(names, fmt.Sprintf("site%02d", i+1))
		sites = append(sites, &pb.Site{Name: names[i], Regions: []string{"valley"}, PledgeBytes: 1 << 40})
	}
	f := &fixture{t: t, federation: transporttest.NewFederation(t, names...), storeKeys: map[string]*identity.Credentials{}}
	server := f.federation.NewServer(principal.Principal{Site: "site01", Role: principal.RoleCore, Name: "core"})
	f.keyEpoch = thresholdtest.Generate(t, 2, names...).Epoch
	replica := consensustest.StartSingleNode(t, []kv.ApplyFunc{f.applyAccess, f.applyDurability, index.Apply})
	auditLog := audit.Open(server.Runtime.Config.StateDirectories, server.Runtime.State, server.Runtime.Logger)
	t.Cleanup(auditLog.Close)
	f.service = registerService(server.Runtime, replica, keyservice.NewMonitor(server.Runtime, replica), auditLog)
	server.Start()
	proposeAccess := func(command []byte, err error) consensus.Result {
		require.NoError(t, err)
		result, err := f.replica.Propose(t.Context(), consensus.Proposal{Command: command})
		require.NoError(t, err)
		require.NoError(t, f.replica.WaitApplied(t.Context(), raftgroup.Access, result.Index))
		return result
	}
	f.members = &membershiptest.Builder{T: t, Execute: func(command *pb.MembershipCommand) ([]byte, error) {
		return proposeAccess(membership.EncodeCommand(command)).Value, nil
	}}
	f.members.CreateFederation(1, sites...)
	for _, user := range []string{"alice", "bob"} {
		f.members.AddUser("site01", user)
		f.members.AddPublisher("site01", user+"-agent", user)
	}
	proposeAccess([]byte(setKeyEpochCommand), nil)
	f.collectionID = proposeAccess(proto.Marshal(&pb.AccessCommand{Command: &pb.AccessCommand_Sharing{Sharing: &pb.SharingCommand{
		User: "alice@site01", Name: "data",
		Command: &pb.SharingCommand_RegisterCollection{RegisterCollection: &pb.CollectionOptions{AgentSite: "site01", AgentName: "alice-agent", Root: []byte("/data")}},
	}}})).Index
	for _, site := range names {
		f.storeKeys[site] = f.federation.NewCredentials(principal.Principal{Site: site, Role: principal.RoleStore, Name: "store"})
		f.sendReport(site, f.newReport(site))
	}
	return f
}

func (f *fixture) getContext() context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	f.t.Cleanup(cancel)
	return ctx
}

func (f *fixture) newClient(site string, role principal.Role, name string) pb.DurabilityClient {
	return pb.NewDurabilityClient(f.federation.NewProfile(principal.Principal{Site: site, Role: role, Name: name}).Core)
}

func (f *fixture) newReport(site string) *pb.ReportStoreRequest {
	report := &pb.ReportStoreRequest{Address: site + ".invalid:7402", PublicKey: f.storeKeys[site].GetPublicKey()}
	for diskID := range uint64(3) {
		report.Disks = append(report.Disks, &pb.DiskReport{Id: diskID + 1, CapacityBytes: 100 << 30, FreeBytes: 50 << 30})
	}
	return report
}

// sendReport returns the store's record after report, and whether the report reached the log.
func (f *fixture) sendReport(site string, report *pb.ReportStoreRequest) (*pb.StorageStore, bool) {
	before := f.replica.GetAppliedIndex(raftgroup.Durability)
	_, err := f.newClient(site, principal.RoleStore, "store").ReportStore(f.getContext(), report)
	require.NoError(f.t, err)
	state, err := f.openCurrentSnapshot(f.getContext())
	require.NoError(f.t, err)
	defer state.Close()
	return state.table.GetStore(site, "store"), state.AppliedIndex > before
}

func (f *fixture) reserveStripe(agent pb.DurabilityClient) (*pb.ReserveStripesResponse, error) {
	return agent.ReserveStripes(f.getContext(), &pb.ReserveStripesRequest{SessionId: 1, RequestId: []byte("r"), CollectionId: f.collectionID, PayloadSizes: []uint64{1000}})
}

func TestEveryCallRefusesOtherRoles(t *testing.T) {
	f := newFixture(t)
	permittedRoles := map[string]string{
		"ReportStore": "store", "ListDeletions": "store", "ConfirmDeletions": "store", "ReserveStripes": "agent", "ReassignGroups": "agent",
		"CommitStripe": "agent", "AbortStripe": "agent", "RenewSession": "agent", "EndSession": "agent", "ExtendRetention": "agent", "GetStripe": "agent store gateway",
		"MarkProtectedPaths": "agent", "GetRepairManifest": "store",
		"ListStripes": "admin", "GetFederationStatus": "admin", "ListRepairs": "store", "FinishRepairs": "store", "ReportDamage": "store", "AdoptGroup": "store",
		"ListStoreGroups": "store", "AcquireBandwidth": "store agent", "GetStorageSites": "admin", "CheckManifests": "admin",
		"ChangeDisk": "admin", "ApproveRelease": "admin", "DeclareStoreLost": "admin", "UpdateCopies": "user admin",
		"ListStoreOutages": "user admin",
	}
	for _, role := range []principal.Role{principal.RoleUser, principal.RoleAdmin, principal.RoleAgent, principal.RoleCore, principal.RoleGateway, principal.RoleStore} {
		core := f.federation.NewProfile(principal.Principal{Site: "site01", Role: role, Name: "alice-agent"}).Core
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
					err := core.Invoke(f.getContext(), "/"+service.ServiceName+"/"+method, &pb.Empty{}, &pb.Empty{})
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
	_, getErr := bob.GetStripe(f.getContext(), &pb.GetStripeRequest{StripeId: 1, MinLogIndex: reservation.LogIndex})
	_, commitErr := bob.CommitStripe(f.getContext(), &pb.CommitStripeRequest{SessionId: 1, StripeId: 1})
	_, endErr := bob.EndSession(f.getContext(), &pb.SessionRequest{SessionId: 1})
	f.members.DisableUser("site01", "alice")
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
		acknowledgement.Signature = f.storeKeys[group.Site].Sign(erasure.EncodeAcknowledgement(acknowledgement))
		request.Acknowledgements = append(request.Acknowledgements, acknowledgement)
	}
	sealCapsule := func(epoch *pb.KeyEpoch, stripeID uint64) []byte {
		sealer, err := pack.NewSealer(epoch.PublicKey, stripeID, pack.NewSeed())
		require.NoError(t, err)
		return sealer.GetPackCapsule()
	}
	damaged := sealCapsule(f.keyEpoch, stripe.Id)
	require.NoError(t, f.verifyPackCapsule(t.Context(), stripe, damaged))
	damaged[0] ^= 1
	otherKey := thresholdtest.Generate(t, 2, "a", "b").Epoch
	invalid := [][]byte{damaged, sealCapsule(f.keyEpoch, stripe.Id+1), sealCapsule(otherKey, stripe.Id)}
	for _, request.PackCapsule = range invalid {
		_, err = alice.CommitStripe(f.getContext(), request)
		require.Equal(t, errcode.Invalid, errcode.Get(err))
		require.ErrorContains(t, err, "pack_capsule is damaged")
	}

	request.Acknowledgements[1].Fragments[0].Hash[0]++
	request.Acknowledgements[2].Signature = f.storeKeys[stripe.Groups[0].Site].Sign(erasure.EncodeAcknowledgement(request.Acknowledgements[2]))
	response, err := alice.CommitStripe(f.getContext(), request)
	require.NoError(t, err)
	require.Equal(t, []uint32{1, 2}, response.StaleGroupIndexes)

	require.ErrorContains(t, f.checkLossTolerance(0, f.isPresumedLive), "would not survive two more site losses",
		"the fixture has one voter")
}

func TestQuorumsSurviveTwoMoreLosses(t *testing.T) {
	sites := strings.Split("a b c d e f g h", " ")
	sevenVoters := []consensus.GroupStatus{{Voters: sites[:7]}}
	require.NoError(t, checkQuorums(sites[1:], sevenVoters))
	require.ErrorContains(t, checkQuorums(sites[2:], sevenVoters), "group 0 needs 6 of its 7 voters")
	require.ErrorContains(t, checkQuorums(sites[1:], append(sevenVoters, consensus.GroupStatus{Voters: sites[:5]})),
		"group 1 needs 5 of its 5")
}

func TestHeartbeatReachesTheLogOnlyWithAChange(t *testing.T) {
	f := newFixture(t)
	report := f.newReport("site02")
	report.Disks[0].FreeBytes, report.Disks[1].CapacityBytes = 2<<30, 101<<30
	_, isLogged := f.sendReport("site02", report)
	require.False(t, isLogged)

	report.Disks[0].FreeBytes, report.Disks[2] = 1<<20, &pb.DiskReport{Failed: true}
	store, isLogged := f.sendReport("site02", report)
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
			require.NoError(t, f.catchUp(f.getContext()))
			require.NoError(t, c.runPass(f.getContext(), now))
		}
		state, err := f.openCurrentSnapshot(f.getContext())
		require.NoError(t, err)
		defer state.Close()
		stripe, err := durability.GetStripe(state, 1)
		require.NoError(t, err)
		require.False(t, state.table.GetStore("site02", "store").Down, "each core judges only its own site's stores")
		return state.table.GetStore("site01", "store").Down, stripe != nil
	}
	isStoreDown, isReserved := runPasses(3, time.Hour) // the core was paused
	require.True(t, !isStoreDown && isReserved)
	isStoreDown, isReserved = runPasses(20, time.Second)
	require.True(t, isStoreDown && isReserved)
	_, isReserved = runPasses(41, time.Second)
	require.False(t, isReserved)
}
