package keyclient

import (
	"context"
	"crypto/rand"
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
)

// ProvedShares is a holder's verified answer to a new challenge.
type ProvedShares struct {
	Epochs []*pb.KeyEpoch
	// ChangeCount is 0 if the holder's release cannot prove shares.
	ChangeCount uint64
}

// VerifyShares has the holder of site prove its shares. If knownChangeCount is that of an earlier
// result, the call returns once the shares change, the holder stops, or ProofInterval has passed.
func (c *Client) VerifyShares(ctx context.Context, site string, knownChangeCount uint64) (ProvedShares, error) {
	timeout := proofTimeout
	if knownChangeCount != 0 {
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
	request := &pb.ProveSharesRequest{
		Challenge: challenge[:], KnownChangeCount: knownChangeCount, DialledAddress: listed.GatewayAddresses[0],
	}
	response, err := holder.ProveShares(ctx, request)
	if err != nil {
		return ProvedShares{}, errcode.FromRPC(err)
	}
	proved := ProvedShares{ChangeCount: max(1, response.GetChangeCount())}
	for _, proof := range response.GetProofs() {
		if err := threshold.VerifyShareProof(proof, site, &challenge); err != nil {
			return ProvedShares{}, err
		}
		proved.Epochs = append(proved.Epochs, proof.GetEpoch())
	}
	return proved, nil
}
