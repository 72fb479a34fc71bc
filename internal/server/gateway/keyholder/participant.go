package keyholder

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
)

const submitTimeout = 15 * time.Second

// participant derives the site's next step from the key state alone, so it may skip states, see one
// twice, or restart at any point. One goroutine uses it.
type participant struct {
	site   string
	shares *shareStore
	keys   pb.KeysClient
	logger *slog.Logger
	// isAbandoned reports whether an epoch follows a restore that was undone. Its share is kept.
	isAbandoned func(epoch uint64) bool
	// isStandby is set while the gateway is not its site's first. It then submits nothing.
	isStandby bool

	// session is nil, or belongs to the open attempt.
	session *session
	// committed is the last command known to be in the log. States that do not show it yet would
	// otherwise repeat it.
	committed *pb.KeyCommand
}

type session struct {
	*threshold.Session
	epoch   uint64
	started bool
	bundle  *pb.KeyDealBundle
	// failure is set once the session cannot produce a share.
	failure error
}

// reconcileState records the outcomes of earlier attempts and submits the site's next step.
func (p *participant) reconcileState(ctx context.Context, state *pb.KeyState) error {
	if state.GetLastEpoch() < p.shares.getNewestEpoch(p.isAbandoned) {
		return nil // the state predates a stored share, and says nothing about it
	}
	held := p.shares.getShare(state.GetAttempt().GetEpoch())
	if held != nil && held.stored.GetEpoch().GetActivatedNs() != 0 {
		return nil // the state is old, or its history repeats an epoch of another
	}
	previousKeys := keyepoch.ListKeys(p.shares.keyState.Swap(state))
	for _, key := range keyepoch.ListKeys(state) {
		if previousKeys.Find(key.GetKeyId()).GetEpoch() != key.GetEpoch() {
			p.logger.Info("key epoch is current", "key_id", key.GetKeyId(), "epoch", key.GetEpoch(),
				"threshold", key.GetThreshold(), "holder_count", len(key.GetHolders()))
		}
	}
	if p.session != nil && p.session.epoch != state.GetAttempt().GetEpoch() {
		p.session = nil
	}
	if err := p.shares.recordOutcomes(state); err != nil || p.isStandby {
		return err
	}
	command := p.chooseCommand(state)
	if command == nil || proto.Equal(command, p.committed) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, submitTimeout)
	defer cancel()
	if _, err := p.keys.SubmitKeyCommand(ctx, command); err != nil {
		return err
	}
	p.committed = command
	return nil
}

func (p *participant) chooseCommand(state *pb.KeyState) *pb.KeyCommand {
	if lost := p.shares.findLostEpoch(state); lost != nil {
		return &pb.KeyCommand{Epoch: lost.GetEpoch(), Step: &pb.KeyCommand_Adopt{Adopt: lost}}
	}
	for _, key := range keyepoch.ListKeys(state) {
		if keyepoch.HasShare(key, p.site) && p.shares.getStoredShare(key) == nil {
			return &pb.KeyCommand{Epoch: key.GetEpoch(),
				Step: &pb.KeyCommand_ReportMissingShare{ReportMissingShare: new(pb.Empty)}}
		}
	}
	attempt, sourceShare := state.GetAttempt(), p.shares.getStoredShare(keyepoch.GetSource(state))
	switch own := keyepoch.GetParticipant(attempt, p.site); {
	case attempt != nil && attempt.GetPhase() == pb.KeyPhase_KEY_PHASE_JOIN:
		if p.session == nil {
			p.session = &session{Session: threshold.NewSession(), epoch: attempt.GetEpoch()}
		}
		return &pb.KeyCommand{Epoch: attempt.GetEpoch(), Step: &pb.KeyCommand_Join{
			Join: &pb.KeyJoin{SessionKey: p.session.GetPublicKey(), ShareEpoch: sourceShare.GetEpoch().GetEpoch()},
		}}
	case own != nil && !own.GetConfirmed():
		command, err := p.advanceAttempt(state, own, sourceShare)
		if err != nil {
			p.logger.Warn("abandoning key attempt", "epoch", attempt.GetEpoch(), "error", err)
			return &pb.KeyCommand{Epoch: attempt.GetEpoch(), Step: &pb.KeyCommand_Abandon{Abandon: new(pb.Empty)}}
		}
		return command
	default:
		return nil
	}
}

// advanceAttempt returns the site's deal or confirmation, or nil while it waits for other dealers.
// An error means that the attempt cannot finish.
func (p *participant) advanceAttempt(
	state *pb.KeyState, own *pb.KeyParticipant, sourceShare *pb.StoredKeyShare,
) (*pb.KeyCommand, error) {
	attempt, session := state.GetAttempt(), p.session
	if held := p.shares.getShare(attempt.GetEpoch()); held != nil {
		return newConfirmation(held.stored), nil
	}
	if session == nil || !bytes.Equal(session.GetPublicKey(), own.GetSessionKey()) {
		return nil, errors.New("the gateway has restarted since it joined")
	}
	if !session.started {
		session.started = true
		session.bundle, session.failure = session.Start(keyepoch.GetSource(state), attempt, sourceShare)
	}
	if session.failure != nil {
		return nil, session.failure
	}
	if attempt.GetPhase() == pb.KeyPhase_KEY_PHASE_DEAL {
		if !own.GetDealer() || own.GetBundle() != nil {
			return nil, nil
		}
		return &pb.KeyCommand{Epoch: attempt.GetEpoch(), Step: &pb.KeyCommand_Deal{Deal: session.bundle}}, nil
	}
	var share *pb.StoredKeyShare
	if share, session.failure = session.Finish(attempt); session.failure == nil {
		session.failure = p.shares.addShare(share)
	}
	if session.failure != nil {
		return nil, session.failure
	}
	return newConfirmation(share), nil
}

func newConfirmation(share *pb.StoredKeyShare) *pb.KeyCommand {
	return &pb.KeyCommand{Epoch: share.GetEpoch().GetEpoch(), Step: &pb.KeyCommand_Confirm{
		Confirm: &pb.KeyConfirmation{Commitments: share.GetEpoch().GetCommitments()},
	}}
}
