package federation

import (
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
)

// maxClaimGap is the silence of a holder, five of its claims, after which another core may have heard later ones.
const maxClaimGap = 10 * time.Second

// claimTracker detects two processes with the ID of one holder, as after the clone or the reversion of a running
// virtual machine. It is volatile: a core that has missed claims says so, and a store then reconciles its disks.
type claimTracker struct {
	mutex sync.Mutex
	// lastClaims has the highest claim of each node's holder, by node.
	lastClaims map[string]trackedClaim
}

type trackedClaim struct {
	instanceID            string
	sequenceNumber, nonce uint64
	// isDuplicated is set once a successor of the instance has reported that.
	isDuplicated bool
	// receivedAt is when the claim first arrived. followsGap is set unless its predecessor had within maxClaimGap.
	receivedAt time.Time
	followsGap bool
}

// recordClaim reports whether claim has holderID, and another process has that too. A process repeats its claim
// until it has a response, so its own claims never contradict the one that it waits for. A delayed request can
// get true, but nobody reads its response; that is why only a successor's report affects later claims.
func (t *claimTracker) recordClaim(node principal.Principal, holderID string, claim *pb.ClaimEpochRequest) bool {
	if claim.SequenceNumber == 0 { // An earlier release does not number its claims.
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.lastClaims == nil {
		t.lastClaims = map[string]trackedClaim{}
	}
	last, isHolder := t.lastClaims[node.String()], claim.Instance.Id == holderID
	if last.instanceID != holderID {
		last = trackedClaim{instanceID: holderID}
	}
	if isHolder && claim.SequenceNumber > last.sequenceNumber {
		last.followsGap = claim.SequenceNumber != last.sequenceNumber+1 || time.Since(last.receivedAt) > maxClaimGap
		last.sequenceNumber, last.nonce, last.receivedAt = claim.SequenceNumber, claim.Nonce, time.Now()
	}
	last.isDuplicated = last.isDuplicated || claim.DuplicatedInstanceId == holderID
	t.lastClaims[node.String()] = last
	return isHolder && (last.isDuplicated || claim.SequenceNumber != last.sequenceNumber || claim.Nonce != last.nonce)
}

// hasClaimGap reports whether the highest recorded claim of node follows one that this core may have missed.
func (t *claimTracker) hasClaimGap(node principal.Principal) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lastClaims[node.String()].followsGap
}
