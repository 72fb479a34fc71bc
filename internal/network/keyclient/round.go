package keyclient

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
)

const (
	// spareHolderCount holders are asked beyond the threshold, so that two lost sites cost no time.
	spareHolderCount = 2
	// A batch of at most smallBatchSize capsules always asks the spare holders. A larger one saves
	// their CPU time when its other holders have answered recently.
	smallBatchSize = 32
	// stallTimeout is the silence after which another holder is asked too. It may be a first request.
	stallTimeout = peerhealth.InitialHedgeDelay
	callTimeout  = 20 * time.Second
)

// round asks holders of one epoch about one batch until a threshold of them agree on each item.
type round struct {
	client    *Client
	epoch     *pb.KeyEpoch
	sharing   *threshold.Sharing
	threshold int
	request   *pb.PartialsRequest
	items     []*item
	tallies   []tally // by item
	// announcement is set while request lacks its capsule.
	announcement *announcement

	unasked []*candidate
	// pending maps each unanswered call to whether it has stalled.
	pending map[*candidate]bool
	replies chan reply

	callRefusals []error
	newerEpochs  []*pb.KeyEpoch
	lastFailure  error
}

type reply struct {
	holder   *candidate
	response *pb.PartialsResponse
	err      error
}

func newRound(client *Client, epoch *pb.KeyEpoch, name string, items []*item, prove bool) (*round, error) {
	sharing, err := threshold.ParseSharing(epoch)
	if err != nil {
		return nil, err
	}
	request := &pb.PartialsRequest{Epoch: epoch.GetEpoch(), KeyId: epoch.GetKeyId(), Name: name, Prove: prove}
	for _, item := range items {
		if item.file != nil {
			request.Files = append(request.Files, item.file)
		} else if item.keyRange != nil {
			request.Ranges = append(request.Ranges, item.keyRange)
		} else {
			request.StripeIds = append(request.StripeIds, item.stripeID)
		}
	}
	var announced *announcement
	if items[0].pendingCapsule != nil {
		announced = &announcement{request: proto.CloneOf(request), completed: make(chan struct{})}
	}
	return &round{
		client: client, epoch: epoch, sharing: sharing, threshold: int(epoch.GetThreshold()), request: request,
		items: items, tallies: make([]tally, len(items)), announcement: announced,
		unasked:     client.listCandidates(epoch),
		pending:     map[*candidate]bool{},
		replies:     make(chan reply, len(epoch.GetHolders())),
		lastFailure: fmt.Errorf("the answers of the holders differ"),
	}, nil
}

// collectAnswers returns when every item has a threshold of partials or of refusals. It returns an
// epoch instead if the round's has been replaced.
func (r *round) collectAnswers(ctx context.Context) (*pb.KeyEpoch, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isSmall := len(r.items) <= smallBatchSize
	for confirmedCount := 0; len(r.unasked) > 0 && len(r.pending) < r.threshold+spareHolderCount && (isSmall || confirmedCount < r.threshold); {
		if r.askHolder(ctx) {
			confirmedCount++
		}
	}
	if err := r.waitForCapsule(ctx); err != nil {
		return nil, err
	}
	ticker := time.NewTicker(stallTimeout / 4)
	defer ticker.Stop()
	for len(r.pending) > 0 {
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for key holders: %w", ctx.Err())
		case <-ticker.C:
			r.markStalledCalls()
		case reply := <-r.replies:
			delete(r.pending, reply.holder)
			r.recordReply(reply)
		}
		missingCount := r.getMissingCount()
		if missingCount == 0 {
			return nil, nil
		}
		if len(r.callRefusals) >= r.threshold {
			return nil, r.callRefusals[0]
		}
		if epoch := r.getConfirmedNewerEpoch(); epoch != nil {
			return epoch, nil
		}
		for len(r.unasked) > 0 && r.getActiveCount() < min(missingCount, r.threshold-len(r.callRefusals)) {
			r.askHolder(ctx)
		}
	}
	if len(r.newerEpochs) > 0 {
		return r.newerEpochs[0], nil
	}
	return nil, errcode.New(errcode.Unavailable, "%d of %d key holders answered, expected at least %d: %w",
		r.threshold-r.getMissingCount(), len(r.epoch.GetHolders()), r.threshold, r.lastFailure)
}

// askHolder calls the best unasked holder and reports whether it has answered recently.
func (r *round) askHolder(ctx context.Context) bool {
	holder, release := peerhealth.ClaimBest(&r.client.holders, r.unasked, 1, (*candidate).rankHolder)
	r.unasked = slices.DeleteFunc(r.unasked, func(other *candidate) bool { return other == holder })
	holder.askedAt = time.Now()
	answeredRecently := holder.health.HasAnsweredWithin(answerValidity)
	r.pending[holder] = false
	announced := r.announcement
	go func() {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		response, err := r.client.callHolder(ctx, holder.site, announced, r.request)
		if err == nil {
			holder.health.RecordAnswer()
		}
		release()
		r.replies <- reply{holder, response, err}
	}()
	return answeredRecently
}

// markStalledCalls stops relying on holders that have answered no call of this client for
// stallTimeout. A holder that is only busy keeps answering, so load causes no extra calls.
func (r *round) markStalledCalls() {
	for holder, stalled := range r.pending {
		isOverdue := time.Since(holder.askedAt) >= stallTimeout
		if !stalled && isOverdue && !holder.health.HasAnsweredWithin(stallTimeout) {
			r.pending[holder] = true
			holder.health.ExtendPenalty(peerhealth.Failed, failurePenalty, nil)
		}
	}
}

func (r *round) getActiveCount() (count int) {
	for _, stalled := range r.pending {
		if !stalled {
			count++
		}
	}
	return count
}

// getMissingCount returns the least number of further answers that could decide every item.
func (r *round) getMissingCount() (count int) {
	for i := range r.tallies {
		count = max(count, r.threshold-max(r.tallies[i].refusalCount, len(r.tallies[i].getLargestGroup().partials)))
	}
	return count
}

// getConfirmedNewerEpoch returns an epoch that a threshold of holders named, and at least two, so that
// one cannot mislead and the reader does not leave a usable epoch for one that lacks shares.
func (r *round) getConfirmedNewerEpoch() *pb.KeyEpoch {
	for _, epoch := range r.newerEpochs {
		count := uint32(0)
		for _, other := range r.newerEpochs {
			if other.GetEpoch() == epoch.GetEpoch() &&
				slices.EqualFunc(other.GetCommitments(), epoch.GetCommitments(), bytes.Equal) {
				count++
			}
		}
		if count >= max(2, epoch.GetThreshold()) {
			return epoch
		}
	}
	return nil
}

func (r *round) recordReply(reply reply) {
	results := reply.response.GetResults()
	switch {
	case isRefusal(reply.err):
		r.callRefusals = append(r.callRefusals, reply.err)
		r.lastFailure = fmt.Errorf("site %q: %w", reply.holder.site.GetName(), reply.err)
	case reply.err != nil:
		r.recordFailure(reply.holder, failurePenalty, reply.err)
	case isSuccessor(reply.response.GetNewerEpoch(), r.epoch):
		r.newerEpochs = append(r.newerEpochs, reply.response.GetNewerEpoch())
	case len(results) != len(r.items):
		r.recordFailure(reply.holder, wrongPartialPenalty, fmt.Errorf("reply has %d results, expected %d", len(results), len(r.items)))
	default:
		for i, result := range results {
			r.recordResult(reply.holder, i, result)
		}
	}
}

func (r *round) recordResult(holder *candidate, itemIndex int, result *pb.PartialResult) {
	item, tally := r.items[itemIndex], &r.tallies[itemIndex]
	capsule := result.GetPackCapsule()
	if item.file != nil {
		capsule = item.file.GetCapsule()
	} else if item.keyRange != nil {
		capsule = item.keyRange.GetCapsule()
	}
	switch err := errcode.FromFailure(result.GetFailure()); {
	case isRefusal(err):
		tally.refusalCount++
		tally.refusal = err
	case err != nil:
		r.recordFailure(holder, failurePenalty, err)
	case r.request.GetProve() && !r.verifyResult(holder, threshold.LabelledCapsule{Capsule: capsule, Label: item.label}, result):
		r.recordFailure(holder, wrongPartialPenalty, fmt.Errorf("the proof of a partial is invalid"))
	default:
		tally.addPartial(capsule, holder.shareIndex, result.GetPartial())
	}
}

func (r *round) verifyResult(holder *candidate, capsule threshold.LabelledCapsule, result *pb.PartialResult) bool {
	verified := r.sharing.VerifyCapsules([]threshold.LabelledCapsule{capsule})[0]
	return verified != nil && r.sharing.VerifyPartial(holder.shareIndex, verified, result.GetPartial(), result.GetProof())
}

func (r *round) recordFailure(holder *candidate, penalty time.Duration, err error) {
	holder.health.ExtendPenalty(peerhealth.Failed, penalty, err)
	r.lastFailure = fmt.Errorf("site %q: %w", holder.site.GetName(), err)
}

// isRefusal reports whether err is a decision about the request, which every correct holder shares.
func isRefusal(err error) bool {
	switch errcode.Get(err) {
	case errcode.Denied, errcode.NotFound, errcode.Invalid, errcode.Corrupt:
		return true
	default:
		return false
	}
}
