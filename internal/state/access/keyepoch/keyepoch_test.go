package keyepoch_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
)

// machine drives the state machine with placeholder points, which it does not interpret.
type machine struct {
	*testing.T
	tx      *kv.Memory
	index   uint64
	version uint32
}

func getSites(first, last int) (sites []string) {
	for number := first; number <= last; number++ {
		sites = append(sites, fmt.Sprintf("site%02d", number))
	}
	return sites
}

func newMachine(t *testing.T, siteCount int) *machine {
	m := &machine{T: t, tx: kv.NewMemory()}
	var sites []*pb.Site
	for _, name := range getSites(1, siteCount) {
		sites = append(sites, &pb.Site{Name: name})
	}
	membershiptest.NewBuilder(t, m.tx).CreateFederation(1, sites...)
	return m
}

func getPoint(name string) []byte { return new(sha256.Sum256([]byte(name)))[:] }

func (m *machine) getState() *pb.KeyState {
	state, err := keyepoch.GetState(m.tx)
	require.NoError(m, err)
	return state
}

// applyCommand sends command for site and, unless it names an epoch, for the last attempt.
func (m *machine) applyCommand(expected errcode.Code, site string, command *pb.KeyCommand) {
	m.Helper()
	before := m.getState()
	command = proto.CloneOf(command)
	command.Site = site
	if command.GetEpoch() == 0 {
		command.Epoch = before.GetLastEpoch()
	}
	m.index++
	_, err := keyepoch.Apply(m.tx, kv.LogEntry{Index: m.index, Version: m.version}, command)
	require.Equal(m, expected, errcode.Get(err), "%v: %v", command, err)
	require.Equal(m, err != nil, proto.Equal(before, m.getState()), "only an accepted command writes")
}

var (
	startDealing = &pb.KeyCommand{Step: &pb.KeyCommand_StartDealing{StartDealing: new(pb.Empty)}}
	abandon      = &pb.KeyCommand{Step: &pb.KeyCommand_Abandon{Abandon: new(pb.Empty)}}
)

func newOpen(epoch uint64) *pb.KeyCommand {
	return &pb.KeyCommand{Epoch: epoch, Step: &pb.KeyCommand_Open{Open: new(pb.Empty)}}
}

func newJoin(sessionKey []byte, shareEpoch uint64) *pb.KeyCommand {
	return &pb.KeyCommand{Step: &pb.KeyCommand_Join{Join: &pb.KeyJoin{SessionKey: sessionKey, ShareEpoch: shareEpoch}}}
}

func newDeal(threshold, shareCount int) *pb.KeyCommand {
	return &pb.KeyCommand{Step: &pb.KeyCommand_Deal{Deal: &pb.KeyDealBundle{
		Commitments: slices.Repeat([][]byte{getPoint("deal")}, threshold), EncryptedShares: make([][]byte, shareCount),
	}}}
}

func newConfirm(pointNames ...string) *pb.KeyCommand {
	confirmation := new(pb.KeyConfirmation)
	for _, name := range pointNames {
		confirmation.Commitments = append(confirmation.Commitments, getPoint(name))
	}
	return &pb.KeyCommand{Step: &pb.KeyCommand_Confirm{Confirm: confirmation}}
}

func (m *machine) applyToAll(sites []string, command *pb.KeyCommand) {
	m.Helper()
	for _, site := range sites {
		m.applyCommand(errcode.OK, site, command)
	}
}

func (m *machine) joinSites(sites []string, shareEpoch uint64) {
	for _, site := range sites {
		m.applyCommand(errcode.OK, site, newJoin(getPoint(site), shareEpoch))
	}
}

// generateKey makes epoch 1, held by the first five sites.
func (m *machine) generateKey() {
	m.applyCommand(errcode.OK, "", newOpen(1))
	m.joinSites(getSites(1, 4), 0)
	m.applyCommand(errcode.Conflict, "", startDealing)
	m.joinSites(getSites(5, 5), 0)
	m.applyCommand(errcode.OK, "", startDealing)
	m.applyToAll(getSites(1, 5), newDeal(2, 5))
	m.applyToAll(getSites(1, 5), newConfirm("key", "a"))
	require.EqualValues(m, 1, m.getState().GetCurrent().GetEpoch())
}

func TestOldEpochServesUntilEveryParticipantConfirms(t *testing.T) {
	m := newMachine(t, 8)
	m.generateKey()
	m.applyCommand(errcode.OK, "", newOpen(2))
	m.joinSites(getSites(6, 7), 0)
	m.joinSites(getSites(1, 4), 1)
	m.applyCommand(errcode.Conflict, "", startDealing) // a holder is absent
	m.joinSites(getSites(5, 5), 1)
	m.applyToAll([]string{"", ""}, startDealing) // site08 has no share, and is left out
	m.applyCommand(errcode.Conflict, "site08", newJoin(getPoint("site08"), 0))
	m.applyCommand(errcode.Conflict, "site08", abandon)

	m.applyCommand(errcode.Conflict, "site06", newDeal(3, 7))
	m.applyCommand(errcode.Invalid, "site01", newDeal(2, 7))
	m.applyCommand(errcode.Invalid, "site01", newDeal(3, 6))
	m.applyToAll(getSites(1, 4), newDeal(3, 7))
	m.applyCommand(errcode.Conflict, "site01", newConfirm("key", "a", "b"))
	m.applyToAll([]string{"site05", "site05"}, newDeal(3, 7))

	m.applyCommand(errcode.Invalid, "site01", newConfirm("other key", "a", "b"))
	m.applyCommand(errcode.Invalid, "site01", newConfirm())
	m.applyToAll(append(getSites(1, 6), "site06"), newConfirm("key", "a", "b"))
	m.applyCommand(errcode.Invalid, "site07", newConfirm("key", "a", "c"))
	m.applyCommand(errcode.Conflict, "site08", newConfirm("key", "a", "b"))
	require.EqualValues(t, 1, m.getState().GetCurrent().GetEpoch())

	m.applyCommand(errcode.OK, "site07", newConfirm("key", "a", "b"))
	current := m.getState().GetCurrent()
	require.Equal(t, []any{uint64(2), uint32(3), getPoint("key"), 7}, []any{current.GetEpoch(), current.GetThreshold(), current.GetPublicKey(), len(current.GetHolders())})
	m.applyCommand(errcode.Conflict, "", abandon)
}

func TestAbandonedAttemptAcceptsNoDelayedStep(t *testing.T) {
	m := newMachine(t, 6)
	m.generateKey()
	m.applyToAll([]string{"", ""}, newOpen(2))
	m.applyCommand(errcode.Conflict, "", newOpen(3))
	m.applyCommand(errcode.Denied, "non-member", newJoin(getPoint("non-member"), 0))
	m.applyCommand(errcode.Invalid, "site01", newJoin(nil, 1))
	m.applyCommand(errcode.Invalid, "site01", new(pb.KeyCommand))
	m.joinSites(getSites(1, 6), 1)
	m.applyCommand(errcode.Invalid, "site01", newJoin(getPoint("site02"), 1))
	m.applyCommand(errcode.OK, "", startDealing)
	m.applyToAll(getSites(1, 5), newDeal(2, 6))
	m.applyToAll(getSites(1, 5), newConfirm("key", "b"))
	m.applyCommand(errcode.OK, "site06", abandon)

	delayed := newConfirm("key", "b")
	delayed.Epoch = 2
	m.applyCommand(errcode.Conflict, "site06", delayed)
	m.applyCommand(errcode.Conflict, "", newOpen(2))
	m.applyCommand(errcode.OK, "", newOpen(3))
	m.applyCommand(errcode.Conflict, "site06", delayed)
	require.EqualValues(t, 1, m.getState().GetCurrent().GetEpoch())
}

func TestMissingSharesAreReplacedOnlyByAThresholdOfDealers(t *testing.T) {
	m := newMachine(t, 5)
	m.generateKey()
	report := &pb.KeyCommand{Epoch: 1, Step: &pb.KeyCommand_ReportMissingShare{ReportMissingShare: new(pb.Empty)}}
	require.False(t, keyepoch.IsAttemptNeeded(keyepoch.ListKeys(m.getState()), 0, getSites(1, 5), 0))
	m.applyCommand(errcode.OK, "site05", report)
	require.True(t, keyepoch.IsAttemptNeeded(keyepoch.ListKeys(m.getState()), 0, getSites(1, 5), 0))

	m.applyCommand(errcode.OK, "", newOpen(2))
	m.joinSites(getSites(1, 1), 1)
	m.joinSites(getSites(2, 5), 0)
	m.applyCommand(errcode.Conflict, "", startDealing)
	m.joinSites(getSites(2, 2), 1)
	m.applyCommand(errcode.OK, "", startDealing)
}

func TestLosingSitesNeverLowersThresholdOrTolerance(t *testing.T) {
	state := &pb.KeyState{Current: &pb.KeyEpoch{Epoch: 1, Threshold: 5}, Attempt: &pb.KeyAttempt{Epoch: 2}}
	for _, site := range getSites(1, 14) {
		state.Current.Holders = append(state.Current.Holders, &pb.KeyHolderInfo{Site: site})
		state.Attempt.Participants = append(state.Attempt.Participants, &pb.KeyParticipant{Site: site, Dealer: true})
	}
	for siteCount := 1; siteCount <= 14; siteCount++ {
		plan, err := keyepoch.PlanDealing(state, getSites(1, siteCount), 0)
		if siteCount < 7 || siteCount == 14 {
			require.Equal(t, errcode.Conflict, errcode.Get(err), "%d sites", siteCount)
			continue
		}
		require.NoError(t, err)
		require.EqualValues(t, 5, plan.GetThreshold())
		require.Len(t, plan.GetParticipants(), siteCount)
	}
	_, err := keyepoch.PlanDealing(state, getSites(1, 14), int64(keyepoch.RefreshInterval))
	require.NoError(t, err, "an old epoch is refreshed")
}

func TestRisenThresholdNeedsNewKeyAfterUpgrade(t *testing.T) {
	m := newMachine(t, 7)
	m.generateKey()
	completeAttempt := func(dealerCount int, points ...string) {
		m.applyCommand(errcode.OK, "", startDealing)
		m.applyToAll(getSites(1, dealerCount), newDeal(3, 7))
		m.applyToAll(getSites(1, 7), newConfirm(points...))
	}
	getReason := func(activeVersion uint32) string {
		return keyepoch.GetNewKeyReason(keyepoch.ListKeys(m.getState()),
			&pb.SiteRegistry{FederationVersion: activeVersion})
	}
	require.Empty(t, getReason(version.V2))
	m.applyCommand(errcode.OK, "", newOpen(2))
	m.joinSites(getSites(1, 7), 1)
	completeAttempt(5, "key", "a", "b")
	require.Empty(t, getReason(version.V1))
	require.Equal(t, "the threshold is 3, but 2 old shares open key 0", getReason(version.V2))

	m.version = version.V2
	open := newOpen(3)
	open.KeyId = 2
	m.applyCommand(errcode.Conflict, "", open)
	open.KeyId = 3
	m.applyCommand(errcode.OK, "", open)
	m.joinSites(getSites(1, 4), 0)
	m.applyCommand(errcode.Conflict, "", startDealing) // would not survive two losses
	m.joinSites(getSites(5, 7), 0)
	completeAttempt(7, "second key", "c", "d")
	require.Empty(t, getReason(version.V2))

	keys, err := keyepoch.GetKeys(m.tx)
	require.NoError(t, err)
	require.Len(t, keys, 2)
	require.Equal(t, getPoint("key"), keys.Find(0).GetPublicKey())
	require.Equal(t, getPoint("second key"), keys.GetWriteKey().GetPublicKey())
	require.EqualValues(t, 2, keyepoch.GetLowestThreshold(keys[0]))
	require.EqualValues(t, 3, keyepoch.GetLowestThreshold(keys[1]))
}

func TestErasureNeedsEveryRemainingHolderAndAMarginOfTwo(t *testing.T) {
	current := &pb.KeyEpoch{Epoch: 2, Threshold: 2, Commitments: [][]byte{getPoint("key"), getPoint("a")}}
	registry := new(pb.SiteRegistry)
	for _, site := range getSites(1, 5) {
		current.Holders = append(current.Holders, &pb.KeyHolderInfo{Site: site})
		registry.Sites = append(registry.Sites, &pb.Site{Name: site})
	}
	otherPolynomial := proto.CloneOf(current)
	otherPolynomial.Commitments[1] = getPoint("b")
	evidence := keyepoch.Evidence{
		"site01": {current}, "site02": {current}, "site03": {otherPolynomial}, "site04": {current}, "site05": {current},
	}
	require.False(t, evidence.PermitsErasure(current, registry))
	registry.Sites[2].State = pb.SiteState_SITE_STATE_LOST
	require.True(t, evidence.PermitsErasure(current, registry))
	registry.Sites[1].State = pb.SiteState_SITE_STATE_LOST
	delete(evidence, "site02")
	require.False(t, evidence.PermitsErasure(current, registry))
}

func TestOnlyAThresholdOfHoldersDealsFromVersion4(t *testing.T) {
	m := newMachine(t, 7)
	m.version = version.V4
	m.generateKey() // All five deal a new key.
	m.applyCommand(errcode.OK, "", newOpen(2))
	m.joinSites([]string{"site01", "site06", "site07"}, 0)
	m.joinSites(getSites(2, 5), 1)
	m.applyCommand(errcode.OK, "", startDealing)
	m.applyCommand(errcode.Conflict, "site01", newDeal(3, 7))
	m.applyCommand(errcode.Conflict, "site04", newDeal(3, 7))
	m.applyCommand(errcode.OK, "site02", newDeal(3, 7))
	m.applyCommand(errcode.Conflict, "site02", newConfirm("key", "a", "b"))
	m.applyCommand(errcode.OK, "site03", newDeal(3, 7))
	m.applyToAll(getSites(1, 7), newConfirm("key", "a", "b"))
	require.Len(t, m.getState().GetCurrent().GetHolders(), 7)
}
