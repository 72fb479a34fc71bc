package durability_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/usagestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// usageFixture is a federation of six sites in which alice@site01 owns collection 1.
type usageFixture struct {
	*durabilitytest.Driver
	t     *testing.T
	state *kv.Memory
	entry kv.LogEntry
}

func newUsageFixture(t *testing.T, federationVersion uint32) *usageFixture {
	f := &usageFixture{t: t, state: kv.NewMemory(), entry: kv.LogEntry{Version: federationVersion}}
	f.Driver = durabilitytest.NewDriver(f.state, func(command []byte) ([]byte, error) {
		f.entry.Index, f.entry.TimeNanos, f.entry.Command = f.entry.Index+1, f.entry.TimeNanos+1e9, command
		return durabilitytest.Apply(f.state, f.entry)
	})
	f.activateVersion(federationVersion)
	require.NoError(t, f.AddSites(6, 4))
	return f
}

func (f *usageFixture) activateVersion(federationVersion uint32) {
	f.entry.Version = federationVersion
	_, err := durability.Apply(f.state, kv.LogEntry{Version: federationVersion, IsActivation: true})
	require.NoError(f.t, err)
}

func (f *usageFixture) requireApplied(command *pb.DurabilityCommand) {
	_, err := f.Execute(command)
	require.NoError(f.t, err)
	checker := &durability.Checker{Reader: f.state, ReportViolation: func(problem string) { f.t.Error(problem) }}
	require.NoError(f.t, checker.Run())
}

func (f *usageFixture) syncOwner(owner string, accessIndex uint64) {
	owners := []*pb.CollectionOwner{{CollectionId: 1, Owner: owner, AccessIndex: accessIndex}}
	f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_SyncUsage{SyncUsage: &pb.SyncUsageCommand{Owners: owners}}})
}

func (f *usageFixture) setQuota(user, site string, byteCount uint64) {
	request := &pb.SetQuotaRequest{Name: user + "@" + site, Quota: &pb.Quota{Kind: pb.QuotaKind_QUOTA_KIND_BYTES, Bytes: byteCount}}
	f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_SetQuota{SetQuota: &pb.SetQuotaCommand{Request: request, ActorSite: site}}})
}

func (f *usageFixture) getRow(name string) *pb.UsageRow {
	table, err := keyspace.LoadSiteTable(f.state)
	require.NoError(f.t, err)
	row, err := usagestate.GetRow(f.state, table, name)
	require.NoError(f.t, err)
	return row
}

// reserveStripe proposes a reservation whose proposer has read alice as the owner, at access index 10.
func (f *usageFixture) reserveStripe(payloadSize uint64, mayExceedQuota bool) (*pb.Stripe, error) {
	command, err := f.PlanReservation(f.state, 1, 1, payloadSize)
	require.NoError(f.t, err)
	command.GetReserveStripes().Owner = &pb.CollectionOwner{CollectionId: 1, Owner: "alice@site01", AccessIndex: 10}
	command.GetReserveStripes().MayExceedQuota = mayExceedQuota
	result, err := f.Execute(command)
	if err != nil {
		return nil, err
	}
	return result.Stripes[0], nil
}

func TestReservationsThatWerePlannedTogetherCannotExceedAQuota(t *testing.T) {
	f := newUsageFixture(t, version.V4)
	stripe, err := f.reserveStripe(1000, false)
	require.NoError(t, err)
	stripeBytes, err := placement.GetStoredBytes(stripe)
	require.NoError(t, err)
	f.setQuota("alice", "site01", 2*stripeBytes)
	_, err = f.reserveStripe(1000, false)
	require.NoError(t, err)
	_, err = f.reserveStripe(1000, false)
	require.Equal(t, errcode.Placement, errcode.Get(err))
	require.NoError(t, f.EndSession(1))
	require.Zero(t, f.getRow("site01").StoredBytes)
}

func TestLateReservationCountsForTheNewOwner(t *testing.T) {
	f := newUsageFixture(t, version.V4)
	_, err := f.reserveStripe(1000, false)
	require.NoError(t, err)
	f.setQuota("bob", "site02", 1)
	f.syncOwner("bob@site02", 11)
	_, err = f.reserveStripe(1000, false)
	require.ErrorContains(t, err, "user bob@site02 has a quota of 1 B")
	f.syncOwner("alice@site01", 10)
	require.Zero(t, f.getRow("site01").StoredBytes)
	require.Positive(t, f.getRow("site02").StoredBytes)
}

func TestStripeOverTheQuotaCommitsOnlyKnownContent(t *testing.T) {
	f := newUsageFixture(t, version.V4)
	saved, unsaved := newFile("saved", 1000), newFile("unsaved", 1000)
	saved.CollectionId, unsaved.CollectionId, unsaved.Hash[0] = 1, 1, ^saved.Hash[0]
	_, err := f.SaveFiles(saved)
	require.NoError(t, err)
	f.setQuota("alice", "site01", 0)
	for file, expected := range map[*pb.FileVersion]errcode.Code{saved: errcode.OK, unsaved: errcode.Placement} {
		items, payloadSize := durabilitytest.NewItems(file)
		stripe, err := f.reserveStripe(payloadSize, true)
		require.NoError(t, err)
		_, err = f.Execute(durabilitytest.NewCommitCommand(stripe, items))
		require.Equal(t, expected, errcode.Get(err), err)
	}
}

func TestUpgradeCountsEarlierStripesInBatchesAndSetsNoQuota(t *testing.T) {
	f := newUsageFixture(t, version.V3)
	for sessionID := range uint64(3) {
		command, err := f.PlanReservation(f.state, 2+sessionID, 1, slices.Repeat([]uint64{1000}, contentstate.MaxStripesPerReservation)...)
		require.NoError(t, err)
		f.requireApplied(command)
	}
	f.activateVersion(version.V4)
	for _, expected := range []bool{true, false} {
		f.syncOwner("alice@site01", 1)
		isMigrating, err := usagestate.IsMigrating(f.state)
		require.NoError(t, err)
		require.Equal(t, expected, isMigrating)
		require.NoError(t, f.EndSession(2))
	}
	require.NoError(t, errors.Join(f.EndSession(3), f.EndSession(4)))
	require.Equal(t, &pb.UsageRow{Name: "site01"}, f.getRow("site01"))
}

func TestUsableShareLeavesRoomForTwoSites(t *testing.T) {
	for siteCount, expected := range map[int]uint64{4: 1400, 5: 1120, 14: 1200} {
		var sites []*pb.StorageSite
		for i := range siteCount {
			sites = append(sites, &pb.StorageSite{Name: fmt.Sprint("site", i), PledgeBytes: 1400})
		}
		require.Equal(t, expected, usagestate.GetUsableShare(placement.NewTable(sites), "site0"), "%d sites", siteCount)
	}
}
