// Package servicetest has the fixture of the tests of durabilityservice and its subpackages.
package servicetest

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/consensus/consensustest"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/format/threshold/thresholdtest"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/core/audit"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/server/core/keyservice"
	"github.com/fedstore/fedstore/internal/state/access"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/index"
)

// SetKeyEpochCommand makes the access group store Fixture.KeyEpoch.
const SetKeyEpochCommand = "set key epoch"

// Fixture is one core, without services, of a federation of six sites. alice@site01 has the collection "data".
type Fixture struct {
	T *testing.T
	// Server is the core of site01. It has no service, and is not started.
	Server       *transporttest.Server
	Replica      *local.Replica
	KeyMonitor   *keyservice.Monitor
	AuditLog     *audit.Log
	SiteNames    []string
	Federation   *transporttest.Federation
	Members      *membershiptest.Builder
	StoreKeys    map[string]*identity.Credentials
	CollectionID uint64
	KeyEpoch     *pb.KeyEpoch
	// AccessPause blocks the machine of the access group while it is locked.
	AccessPause sync.Mutex
	// ObserveDurability, if set, is called before each entry of the durability group is applied.
	ObserveDurability atomic.Pointer[func()]
	// AppliesVersion3 selects the rules of version.V3 for the entries of the durability group.
	AppliesVersion3 atomic.Bool
}

func (f *Fixture) applyDurability(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
	if observe := f.ObserveDurability.Load(); observe != nil {
		(*observe)()
	}
	if f.AppliesVersion3.Load() {
		command := &pb.DurabilityCommand{}
		err := proto.Unmarshal(entry.Command, command)
		if err == nil {
			entry.Version, command.FormatVersion = version.V3, keyspace.GetFormatVersion(version.V3)
			entry.Command, err = proto.Marshal(command)
		}
		if err != nil {
			return nil, err
		}
	}
	return durability.Apply(tx, entry)
}

func (f *Fixture) applyAccess(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
	f.AccessPause.Lock()
	defer f.AccessPause.Unlock()
	if string(entry.Command) == SetKeyEpochCommand {
		return nil, kv.SetMessage(tx, []byte("kc"), f.KeyEpoch)
	}
	return access.Apply(tx, entry)
}

// NewFixture returns a Fixture without stores.
func NewFixture(t *testing.T) *Fixture {
	var names []string
	var sites []*pb.Site
	for i := range 6 {
		names = append(names, fmt.Sprintf("site%02d", i+1))
		sites = append(sites, &pb.Site{Name: names[i], Regions: []string{"valley"}, PledgeBytes: 1 << 40})
	}
	f := &Fixture{T: t, Federation: transporttest.NewFederation(t, names...), StoreKeys: map[string]*identity.Credentials{}}
	server := f.Federation.NewServer(principal.Principal{Site: "site01", Role: principal.RoleCore, Name: "core"})
	f.KeyEpoch = thresholdtest.Generate(t, 2, names...).Epoch
	replica := consensustest.StartSingleNode(t, []kv.ApplyFunc{f.applyAccess, f.applyDurability, index.Apply})
	auditLog := audit.Open(server.Runtime.Config.StateDirectories, nil, server.Runtime.State, server.Runtime.Logger)
	t.Cleanup(auditLog.Close)
	f.Server, f.Replica, f.AuditLog, f.SiteNames = server, &local.Replica{Node: replica}, auditLog, names
	f.KeyMonitor = keyservice.NewMonitor(server.Runtime, replica)
	proposeAccess := func(command []byte, err error) consensus.Result {
		require.NoError(t, err)
		result, err := f.Replica.Propose(t.Context(), consensus.Proposal{Command: command})
		require.NoError(t, err)
		require.NoError(t, f.Replica.WaitApplied(t.Context(), raftgroup.Access, result.Index))
		return result
	}
	f.Members = &membershiptest.Builder{T: t, Execute: func(command *pb.MembershipCommand) ([]byte, error) {
		return proposeAccess(membership.EncodeCommand(command)).Value, nil
	}}
	f.Members.CreateFederation(1, sites...)
	for _, user := range []string{"alice", "bob"} {
		f.Members.AddUser("site01", user)
		f.Members.AddPublisher("site01", user+"-agent", user)
	}
	proposeAccess([]byte(SetKeyEpochCommand), nil)
	f.CollectionID = proposeAccess(proto.Marshal(&pb.AccessCommand{Command: &pb.AccessCommand_Sharing{Sharing: &pb.SharingCommand{
		User: "alice@site01", Name: "data",
		Command: &pb.SharingCommand_RegisterCollection{RegisterCollection: &pb.CollectionOptions{AgentSite: "site01", AgentName: "alice-agent", Root: []byte("/data")}},
	}}})).Index
	for _, site := range names {
		f.StoreKeys[site] = f.Federation.NewCredentials(principal.Principal{Site: site, Role: principal.RoleStore, Name: "store"})
	}
	return f
}

// GetContext returns a context that ends after a minute.
func (f *Fixture) GetContext() context.Context {
	ctx, cancel := context.WithTimeout(f.T.Context(), time.Minute)
	f.T.Cleanup(cancel)
	return ctx
}

// NewReport returns the report of a store with three working disks.
func (f *Fixture) NewReport(site string) *pb.ReportStoreRequest {
	report := &pb.ReportStoreRequest{Address: site + ".invalid:7402", PublicKey: f.StoreKeys[site].GetPublicKey()}
	for diskID := range uint64(3) {
		report.Disks = append(report.Disks, &pb.DiskReport{Id: diskID + 1, CapacityBytes: 100 << 30, FreeBytes: 50 << 30})
	}
	return report
}

// ActivateSupportedVersion returns a driver of the durability group once that has version.Supported.
func (f *Fixture) ActivateSupportedVersion() *durabilitytest.Driver {
	registry, err := membership.GetRegistry(f.Replica.GetReader(raftgroup.Access))
	require.NoError(f.T, err)
	activation := &pb.ActivateVersionCommand{ExpectedRegistryVersion: registry.Version}
	require.NoError(f.T, f.Replica.EndRollback())
	require.NoError(f.T, f.Replica.Activate(f.GetContext(),
		&pb.AccessCommand{Command: &pb.AccessCommand_ActivateVersion{ActivateVersion: activation}}))
	require.Eventually(f.T, func() bool { return f.Replica.GetVersion(raftgroup.Durability) == version.Supported },
		time.Minute, time.Millisecond)
	return durabilitytest.NewDriver(f.Replica.GetReader(raftgroup.Durability), func(command []byte) ([]byte, error) {
		result, err := f.Replica.Propose(f.T.Context(), consensus.Proposal{Group: raftgroup.Durability, Command: command})
		require.NoError(f.T, err)
		return result.Value, f.Replica.WaitApplied(f.T.Context(), raftgroup.Durability, result.Index)
	})
}

// NewProbeTally has one character for each of site01 and the following sites: f for failing, s for a success
// a minute ago, r for one a second ago, ? for no answer, and o for a core that does not probe.
func NewProbeTally(store *pb.StorageStore, outcomes string) map[string]*pb.ProbeResults {
	tally := map[string]*pb.ProbeResults{}
	for i, outcome := range outcomes {
		site := fmt.Sprintf("site%02d", i+1)
		result := &pb.ProbeResult{StoreId: store.Id, Address: store.Address, IsFailing: outcome == 'f'}
		if age, found := map[rune]time.Duration{'s': time.Minute, 'r': time.Second}[outcome]; found {
			result.SuccessAgeNs = new(int64(age))
		}
		if outcome == '?' {
			tally[site] = nil
		} else if outcome != 'o' {
			tally[site] = &pb.ProbeResults{Results: []*pb.ProbeResult{result}}
		}
	}
	return tally
}

// AddStores logs the store of NewReport for each site.
func (f *Fixture) AddStores() {
	require.NoError(f.T, f.Replica.CatchUp(f.GetContext()))
	for _, site := range f.SiteNames {
		f.UpdateStore(site, f.NewReport(site))
	}
}

// UpdateStore logs the working disks of report.
func (f *Fixture) UpdateStore(site string, report *pb.ReportStoreRequest) {
	store := &pb.StorageStore{Name: "store", Address: report.Address, PublicKey: report.PublicKey}
	for _, disk := range report.Disks {
		if !disk.Failed {
			store.Disks = append(store.Disks, &pb.StorageDisk{Id: disk.Id, CapacityBytes: disk.CapacityBytes})
		}
	}
	require.NoError(f.T, f.Replica.UpdateStore(f.GetContext(), site, store))
}
