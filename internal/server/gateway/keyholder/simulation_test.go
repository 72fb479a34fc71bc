package keyholder

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/format/threshold/thresholdtest"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
)

// simulation runs real participants on one state machine. The seed decides the order of their
// steps, restarts, stale states, lost replies, delayed commands and the coordinator's commands.
type simulation struct {
	*testing.T
	random       *rand.Rand
	tx           *kv.Memory
	builder      *membershiptest.Builder
	history      []*pb.KeyState
	sent         []*pb.KeyCommand
	participants []*participant
	isFaulty     bool

	secret  threshold.Secret
	capsule []byte
}

type simulatedKeysClient struct {
	pb.KeysClient
	simulation *simulation
	site       string
}

func (c simulatedKeysClient) SubmitKeyCommand(_ context.Context, command *pb.KeyCommand, _ ...grpc.CallOption) (*pb.Empty, error) {
	s := c.simulation
	command = proto.CloneOf(command)
	command.Site = c.site
	s.sent = append(s.sent, command)
	timeout := errcode.New(errcode.Unavailable, "simulated timeout")
	if s.drawFault(10) {
		return nil, timeout
	}
	if err := s.applyCommand(command); !s.drawFault(10) {
		return nil, err
	}
	return nil, timeout
}

func (s *simulation) drawFault(meanInterval int) bool {
	return s.isFaulty && s.random.IntN(meanInterval) == 0
}

func (s *simulation) getState() *pb.KeyState { return s.history[len(s.history)-1] }

func (s *simulation) applyCommand(command *pb.KeyCommand) error {
	if _, err := keyepoch.Apply(s.tx, kv.LogEntry{Index: uint64(len(s.history)), TimeNanos: int64(len(s.history))}, command); err != nil {
		require.Equal(s, errcode.Conflict, errcode.Get(err), "%v", err)
		return err
	}
	state, err := keyepoch.GetState(s.tx)
	require.NoError(s, err)
	s.history = append(s.history, state)
	return nil
}

func (s *simulation) startParticipant(site string, state *statedir.Store) *participant {
	logger := slog.New(slog.DiscardHandler)
	shares, err := loadShares(state, logger)
	require.NoError(s, err)
	return &participant{
		site: site, shares: shares, keys: simulatedKeysClient{simulation: s, site: site}, logger: logger,
		isAbandoned: func(uint64) bool { return false },
	}
}

func (s *simulation) getRegistry() *pb.SiteRegistry {
	registry, err := membership.GetRegistry(s.tx)
	require.NoError(s, err)
	return registry
}

// toggleLost loses site, or brings it back.
func (s *simulation) toggleLost(name string) {
	states := []pb.SiteState{pb.SiteState_SITE_STATE_UNREACHABLE, pb.SiteState_SITE_STATE_LOST}
	if !slices.Contains(keyepoch.GetEligibleSites(s.getRegistry()), name) {
		states = []pb.SiteState{pb.SiteState_SITE_STATE_UP}
	}
	for _, state := range states {
		site := membership.FindSite(s.getRegistry(), name)
		_, err := s.builder.Execute(&pb.MembershipCommand{ActorSite: s.participants[0].site, Command: &pb.MembershipCommand_SetSiteState{SetSiteState: &pb.SetSiteStateCommand{
			Site: name, ExpectedState: site.GetState(), ExpectedSinceNs: site.GetStateSinceNs(), State: state,
		}}})
		require.NoError(s, err)
	}
}

func (s *simulation) runStep() {
	state, index := s.getState(), s.random.IntN(len(s.participants))
	holder := s.participants[index]
	switch {
	case s.drawFault(60):
		s.participants[index] = s.startParticipant(holder.site, holder.shares.state)
	case s.drawFault(60):
		s.toggleLost(s.participants[len(s.participants)-1-s.random.IntN(2)].site)
	case s.drawFault(300):
		_ = s.applyCommand(&pb.KeyCommand{Epoch: state.GetLastEpoch(), Step: &pb.KeyCommand_Abandon{Abandon: new(pb.Empty)}})
	case s.drawFault(20) && len(s.sent) > 0:
		_ = s.applyCommand(s.sent[max(0, len(s.sent)-1-s.random.IntN(30))])
	case s.random.IntN(8) == 0 && state.GetAttempt() == nil:
		_ = s.applyCommand(&pb.KeyCommand{Epoch: state.GetLastEpoch() + 1, Step: &pb.KeyCommand_Open{Open: new(pb.Empty)}})
	case s.random.IntN(8) == 0:
		_ = s.applyCommand(&pb.KeyCommand{Epoch: state.GetLastEpoch(), Step: &pb.KeyCommand_StartDealing{StartDealing: new(pb.Empty)}})
	default:
		if s.drawFault(4) {
			state = s.history[max(0, len(s.history)-1-s.random.IntN(40))]
		}
		if err := holder.reconcileState(s.Context(), state); err != nil {
			require.Contains(s, []errcode.Code{errcode.Conflict, errcode.Unavailable}, errcode.Get(err), "%v", err)
		}
		s.eraseSupersededShares(holder)
	}
}

func (s *simulation) eraseSupersededShares(holder *participant) {
	_, err := holder.shares.eraseSupersededShares(s.getRegistry(), func(sites []string, _ uint64) keyepoch.Evidence {
		evidence := keyepoch.Evidence{}
		for _, other := range s.participants {
			if slices.Contains(sites, other.site) && !s.drawFault(20) {
				for _, held := range other.shares.listShares() {
					evidence[other.site] = append(evidence[other.site], held.stored.GetEpoch())
				}
			}
		}
		return evidence
	})
	require.NoError(s, err)
}

// checkShares requires every holder of the current epoch to have its share, and returns them.
func (s *simulation) checkShares() *thresholdtest.Federation {
	federation := &thresholdtest.Federation{Epoch: s.getState().GetCurrent()}
	for _, holder := range s.participants {
		if keyepoch.GetHolder(federation.Epoch, holder.site) != nil {
			held := holder.shares.getShare(federation.Epoch.GetEpoch())
			require.NotNil(s, held, "share of %s in epoch %d", holder.site, federation.Epoch.GetEpoch())
			federation.Shares = append(federation.Shares, held.stored)
		}
	}
	return federation
}

// checkCapsule opens the capsule of the first epoch with a random quorum of federation.
func (s *simulation) checkCapsule(federation *thresholdtest.Federation) {
	if s.capsule == nil {
		key, err := threshold.ParsePublicKey(federation.Epoch.GetPublicKey())
		require.NoError(s, err)
		s.capsule = key.AppendCapsule(nil, &s.secret, nil)
	}
	s.random.Shuffle(len(federation.Shares), func(i, j int) {
		federation.Shares[i], federation.Shares[j] = federation.Shares[j], federation.Shares[i]
	})
	require.Equal(s, &s.secret, federation.Open(s, s.capsule, nil))
}

func TestKeySurvivesInterruptedAttempts(t *testing.T) {
	// Faults last until faultyEpochCount epochs have been activated despite them.
	const siteCount, faultyEpochCount, maxFaultyStepCount, maxRecoveryStepCount = 7, 5, 200_000, 5000
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := &simulation{T: t, random: rand.New(rand.NewPCG(seed, 0)), tx: kv.NewMemory(), history: []*pb.KeyState{{}}, secret: threshold.Secret{1}}
			sites := s.createFederation(siteCount)

			var epoch, activationCount uint64
			runCheckedStep := func() {
				s.runStep()
				if federation := s.checkShares(); federation.Epoch.GetEpoch() != epoch {
					epoch, activationCount = federation.Epoch.GetEpoch(), activationCount+1
					s.checkCapsule(federation)
				}
			}
			s.isFaulty = true
			for step := 0; activationCount < faultyEpochCount; step++ {
				require.Less(t, step, maxFaultyStepCount)
				runCheckedStep()
			}
			s.isFaulty = false
			s.toggleLost(sites[siteCount-1].GetName())
			for step := 0; !s.isSettled(); step++ {
				require.Less(t, step, maxRecoveryStepCount, "no progress without faults")
				runCheckedStep()
			}
			require.Greater(t, s.getState().GetLastEpoch(), activationCount+2, "abandoned attempts")
		})
	}
}

// A backup names an epoch whose shares have since been erased. Some holders have not yet seen the
// activation of the epoch that replaced it.
func TestKeySurvivesRestoreOfOlderState(t *testing.T) {
	for seed := range uint64(4) {
		s := &simulation{T: t, random: rand.New(rand.NewPCG(seed, 0)), tx: kv.NewMemory(), history: []*pb.KeyState{{}}, secret: threshold.Secret{1}}
		s.createFederation(6)
		runUntil := func(isReached func() bool) {
			for step := 0; !isReached(); step++ {
				require.Less(t, step, 20_000)
				s.runStep()
			}
		}
		runUntil(s.isSettled)
		s.checkCapsule(s.checkShares())
		backup, backupEpoch := s.tx.Clone(), s.getState().GetCurrent().GetEpoch()

		s.toggleLost("site5")
		runUntil(func() bool { return s.getState().GetCurrent().GetEpoch() > backupEpoch })
		lostEpoch := s.getState().GetCurrent().GetEpoch()
		for _, holder := range s.participants[:1+seed] {
			require.NoError(t, holder.reconcileState(t.Context(), s.getState()))
			s.eraseSupersededShares(holder)
			require.Nil(t, holder.shares.getShare(backupEpoch))
		}

		*s.tx = *backup
		require.NoError(t, keyepoch.PrepareRestore(s.tx, kv.LogEntry{Index: 1 << 47}))
		restored, err := keyepoch.GetState(s.tx)
		require.NoError(t, err)
		s.history = append(s.history, restored)
		for i, holder := range slices.Backward(s.participants) {
			s.participants[i] = s.startParticipant(holder.site, holder.shares.state)
			require.NoError(t, s.participants[i].reconcileState(t.Context(), s.getState()))
		}
		require.Equal(t, lostEpoch, s.getState().GetCurrent().GetEpoch())
		s.checkCapsule(s.checkShares())

		runUntil(s.isSettled)
		require.Len(t, s.getState().GetCurrent().GetHolders(), 6)
		s.checkCapsule(s.checkShares())
	}
}

func TestKeyThatARestoredStateLacksIsKeptAndAdopted(t *testing.T) {
	s := &simulation{T: t, random: rand.New(rand.NewPCG(1, 0)), tx: kv.NewMemory(), history: []*pb.KeyState{{}}}
	s.createFederation(5)
	runAttempt := func(keyID uint64) {
		epoch := s.getState().GetLastEpoch() + 1
		require.NoError(t, s.applyCommand(&pb.KeyCommand{Epoch: epoch, KeyId: keyID,
			Step: &pb.KeyCommand_Open{Open: new(pb.Empty)}}))
		for range 4 { // join, deal, confirm, and record the activation
			for _, holder := range s.participants {
				require.NoError(t, holder.reconcileState(t.Context(), s.getState()))
			}
			_ = s.applyCommand(&pb.KeyCommand{Epoch: epoch,
				Step: &pb.KeyCommand_StartDealing{StartDealing: new(pb.Empty)}})
		}
		require.Equal(t, epoch, keyepoch.ListKeys(s.getState()).Find(keyID).GetEpoch())
	}
	runAttempt(0)
	backup := s.tx.Clone()
	runAttempt(2)
	lostKey := keyepoch.ListKeys(s.getState()).GetWriteKey()

	*s.tx = *backup
	require.NoError(t, keyepoch.PrepareRestore(s.tx, kv.LogEntry{Index: 1 << 47}))
	restored, err := keyepoch.GetState(s.tx)
	require.NoError(t, err)
	s.history = append(s.history, restored)
	for _, holder := range s.participants {
		_ = holder.reconcileState(t.Context(), restored) // All but the first adoption are conflicts.
		s.eraseSupersededShares(holder)
		require.NotNil(t, holder.shares.getStoredShare(lostKey))
	}
	require.True(t, proto.Equal(lostKey, keyepoch.ListKeys(s.getState()).GetWriteKey()))
}

func TestShareFileIsRewrittenBeforeAProof(t *testing.T) {
	state, logger := statedir.New(t.TempDir()), slog.New(slog.DiscardHandler)
	shares, err := loadShares(state, logger)
	require.NoError(t, err)
	require.NoError(t, shares.addShare(thresholdtest.Generate(t, 2, "a", "b").Shares[0]))
	require.NoError(t, state.Remove(sharesFileName))
	_, err = shares.verifyFile(time.Now())
	require.NoError(t, err)
	shares, err = loadShares(state, logger)
	require.NoError(t, err)
	require.NotNil(t, shares.getShare(1))
}

func (s *simulation) createFederation(siteCount int) (sites []*pb.Site) {
	for i := range siteCount {
		sites = append(sites, &pb.Site{Name: fmt.Sprint("site", i)})
		s.participants = append(s.participants, s.startParticipant(sites[i].GetName(), statedir.New(s.TempDir())))
	}
	s.builder = membershiptest.NewBuilder(s.T, s.tx)
	s.builder.CreateFederation(1, sites...)
	return sites
}

// isSettled reports whether the holders are the eligible sites, and nobody has any other share.
func (s *simulation) isSettled() bool {
	current := s.getState().GetCurrent()
	sites := keyepoch.GetEligibleSites(s.getRegistry())
	return !keyepoch.IsAttemptNeeded(keyepoch.ListKeys(s.getState()), 0, sites, 0) &&
		!slices.ContainsFunc(s.participants, func(holder *participant) bool {
			return slices.ContainsFunc(holder.shares.listShares(),
				func(held *heldShare) bool { return held.getEpoch() != current.GetEpoch() })
		})
}

func TestNewerShareFileIsRefused(t *testing.T) {
	state := statedir.New(t.TempDir())
	data, err := proto.Marshal(&pb.StoredKeyShares{FormatVersion: sharesFormatVersion + 1})
	require.NoError(t, err)
	require.NoError(t, state.Write(sharesFileName, data))
	_, err = loadShares(state, slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, "format version 2")
}
