package keyclient

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/threshold"
)

const (
	// ProofInterval is the longest time for which a holder delays the proofs of shares that have not changed.
	ProofInterval = 10 * time.Second
	// proofTimeout is the further time that it may take.
	proofTimeout = 10 * time.Second
	// proofReuseTime is the age up to which a caller offers to keep its proofs through a change of the other shares. A join
	// changes the shares three times for each key, and every core would verify all keys of every holder each time.
	proofReuseTime = ProofInterval / 2
)

// ProvedShares is a holder's verified answer to a new challenge.
type ProvedShares struct {
	Epochs []*pb.KeyEpoch
	// ChangeCount is 0 if the holder's release cannot prove shares.
	ChangeCount uint64
	// ProofTime is the arrival of the oldest proof of Epochs.
	ProofTime time.Time
}

// WatchShares has the holder of site prove its shares. If previous is an earlier result, the call
// returns once the shares change, the holder stops, or ProofInterval has passed.
func (c *Client) WatchShares(ctx context.Context, site string, previous ProvedShares) (ProvedShares, error) {
	request := &pb.ProveSharesRequest{KnownChangeCount: previous.ChangeCount}
	if time.Since(previous.ProofTime) >= proofReuseTime {
		previous.Epochs = nil
	}
	for _, epoch := range previous.Epochs {
		request.ProvedEpochs = append(request.ProvedEpochs, epoch.GetEpoch())
	}
	return c.verifyShares(ctx, site, request, previous)
}

// VerifyShare has the holder of site prove its share of epoch at once. The result may have other epochs too.
func (c *Client) VerifyShare(ctx context.Context, site string, epoch uint64) (ProvedShares, error) {
	return c.verifyShares(ctx, site, &pb.ProveSharesRequest{OnlyEpoch: epoch}, ProvedShares{})
}

// verifyShares completes request, and accepts an epoch without a proof only if previous has it.
func (c *Client) verifyShares(ctx context.Context, site string, request *pb.ProveSharesRequest, previous ProvedShares) (ProvedShares, error) {
	timeout := proofTimeout
	if request.KnownChangeCount != 0 {
		timeout += ProofInterval
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	listed := c.trust.GetSite(site)
	holder, err := c.connectToHolder(listed)
	if err != nil {
		return ProvedShares{}, err
	}
	var challenge threshold.Secret
	_, _ = rand.Read(challenge[:]) // It never fails.
	request.Challenge, request.DialledAddress = challenge[:], listed.GatewayAddresses[0]
	response, err := holder.ProveShares(ctx, request)
	if err != nil {
		return ProvedShares{}, errcode.FromRPC(err)
	}
	return verifyResponse(response, site, &challenge, previous)
}

func verifyResponse(response *pb.ProveSharesResponse, site string, challenge *threshold.Secret, previous ProvedShares) (ProvedShares, error) {
	proved := ProvedShares{ChangeCount: max(1, response.GetChangeCount()), ProofTime: time.Now()}
	for _, proof := range response.GetProofs() {
		if len(proof.GetProof()) == 0 && slices.ContainsFunc(previous.Epochs, func(known *pb.KeyEpoch) bool { return isSameSharing(known, proof.GetEpoch()) }) {
			proved.ProofTime = previous.ProofTime
		} else if err := threshold.VerifyShareProof(proof, site, challenge); err != nil {
			return ProvedShares{}, err
		}
		proved.Epochs = append(proved.Epochs, proof.GetEpoch())
	}
	return proved, nil
}

// isSameSharing compares all that the verification of a proof reads.
func isSameSharing(a, b *pb.KeyEpoch) bool {
	return a.GetEpoch() == b.GetEpoch() && a.GetThreshold() == b.GetThreshold() && bytes.Equal(a.GetPublicKey(), b.GetPublicKey()) &&
		slices.EqualFunc(a.GetCommitments(), b.GetCommitments(), bytes.Equal) &&
		slices.EqualFunc(a.GetHolders(), b.GetHolders(), func(x, y *pb.KeyHolderInfo) bool { return x.GetSite() == y.GetSite() })
}
