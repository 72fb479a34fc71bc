package repair

import (
	"context"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// maxGrantBytes is the largest payload, and so exceeds every group.
	maxGrantBytes = 1 << 30
	// A link may catch up on this much unused time. An uplink's requests come from many stores, at
	// irregular times. A downlink's burst adds to that of bandwidth.ReceiveWindow.
	maxSendCredit    = 200 * time.Millisecond
	maxReceiveCredit = 100 * time.Millisecond
	// maxBudgetDebt bounds how long after a burst of consensus traffic repair is slowed.
	maxBudgetDebt = 5 * time.Second
	// maxPartnerBacklog bounds how far ahead other sites reserve a link, so that they cannot stop its repairs.
	maxPartnerBacklog = 200 * time.Millisecond
	// A grant is charged grantOverheadBytes for its requests, and one part in framingDivisor for TLS records.
	grantOverheadBytes = 1 << 10
	framingDivisor     = 512
)

// budgetTable paces the repair traffic of each site that asks this core; normally only its own.
type budgetTable struct {
	mutex sync.Mutex
	links map[linkDirection]*linkBudget
	// partnerMutex serializes reserveForPartner.
	partnerMutex sync.Mutex
	// partnerEnds has the time when the last grant to another site will have crossed each link. It requires partnerMutex.
	partnerEnds map[linkDirection]time.Time
}

type linkDirection struct {
	site      string
	isSending bool
}

type linkBudget struct {
	// freeAt is when the bytes granted so far will have crossed the link at its budget.
	freeAt time.Time
	// debt is the time that consensus traffic took from the budget, and that neither a grant nor
	// idleness has repaid. It includes the traffic up to consensusBytes, which was read at chargedAt.
	debt           time.Duration
	consensusBytes uint64
	chargedAt      time.Time
}

// getLink requires b.mutex.
func (b *budgetTable) getLink(direction linkDirection) *linkBudget {
	if b.links == nil {
		b.links = map[linkDirection]*linkBudget{}
	}
	if b.links[direction] == nil {
		b.links[direction] = &linkBudget{}
	}
	return b.links[direction]
}

func getTransferTime(byteCount, bytesPerSecond uint64) time.Duration {
	return time.Duration(float64(byteCount) / float64(bytesPerSecond) * float64(time.Second))
}

// chargeConsensus adds to the debt of a link the growth of totalBytes since the last call.
func (b *budgetTable) chargeConsensus(direction linkDirection, totalBytes, bytesPerSecond uint64, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	link := b.getLink(direction)
	if totalBytes < link.consensusBytes {
		return // a concurrent caller had a newer reading
	}
	idleTime := max(0, min(now.Sub(link.freeAt), now.Sub(link.chargedAt)))
	link.debt = min(max(0, link.debt-idleTime)+getTransferTime(totalBytes-link.consensusBytes, bytesPerSecond), maxBudgetDebt)
	link.consensusBytes, link.chargedAt = totalBytes, now
}

// reserveBytes returns how long after now byteCount bytes may start. A grant repays at most its own
// duration of debt, so repair keeps half of the budget under any consensus traffic.
func (b *budgetTable) reserveBytes(direction linkDirection, byteCount, bytesPerSecond uint64, now time.Time) time.Duration {
	if byteCount == 0 {
		return 0
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	link := b.getLink(direction)
	start, credit := link.freeAt, maxReceiveCredit
	if direction.isSending {
		credit = maxSendCredit
	}
	if earliest := now.Add(-credit); start.Before(earliest) {
		start = earliest
	}
	duration := getTransferTime(byteCount+byteCount/framingDivisor+grantOverheadBytes, bytesPerSecond)
	repayment := min(link.debt, duration)
	link.freeAt, link.debt = start.Add(duration+repayment), link.debt-repayment
	return max(0, start.Sub(now))
}

// reserveForPartner is reserveBytes for a caller at another site. It reserves nothing if isDeferred is true.
func (b *budgetTable) reserveForPartner(
	direction linkDirection, byteCount, bytesPerSecond uint64, now time.Time,
) (delay time.Duration, isDeferred bool) {
	b.partnerMutex.Lock()
	defer b.partnerMutex.Unlock()
	if backlog := b.partnerEnds[direction].Sub(now); backlog > maxPartnerBacklog {
		return backlog - maxPartnerBacklog, true
	}
	if b.partnerEnds == nil {
		b.partnerEnds = map[linkDirection]time.Time{}
	}
	delay = b.reserveBytes(direction, byteCount, bytesPerSecond, now)
	b.partnerEnds[direction] = now.Add(delay + getTransferTime(byteCount, bytesPerSecond))
	return delay, false
}

func (s *Service) acquirePartnerBandwidth(request *pb.AcquireBandwidthRequest) (*pb.AcquireBandwidthResponse, error) {
	site, byteCount := s.trust.GetSite(request.PartnerSite), max(request.SendBytes, request.ReceiveBytes)
	if site == nil || byteCount == 0 || byteCount > bandwidth.PieceSize || min(request.SendBytes, request.ReceiveBytes) > 0 {
		return nil, errcode.New(errcode.Invalid,
			"the request is for %d bytes at site %.80q; expected a known site, and 1 to %d bytes in one direction",
			byteCount, request.PartnerSite, bandwidth.PieceSize)
	}
	now, direction := time.Now(), linkDirection{site: site.Name, isSending: request.SendBytes > 0}
	s.ChargeConsensusTraffic(now)
	delay, isDeferred := s.budgets.reserveForPartner(direction, byteCount, s.getRate(direction, now), now)
	return &pb.AcquireBandwidthResponse{DelayNs: int64(delay), IsDeferred: isDeferred}, nil
}

// ChargeConsensusTraffic charges this core's traffic to the budget of its site. Repair causes much of
// it: the log carries every repair, and each regeneration makes the key holders read the grants.
func (s *Service) ChargeConsensusTraffic(now time.Time) {
	uplink, downlink := linkDirection{site: s.site, isSending: true}, linkDirection{site: s.site}
	sentBytes, receivedBytes := s.replica.GetTraffic()
	s.budgets.chargeConsensus(uplink, sentBytes, s.getRate(uplink, now), now)
	s.budgets.chargeConsensus(downlink, receivedBytes, s.getRate(downlink, now), now)
}

// AcquireBandwidth implements pb.RepairServer.
func (s *Service) AcquireBandwidth(ctx context.Context, request *pb.AcquireBandwidthRequest) (*pb.AcquireBandwidthResponse, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleStore, principal.RoleAgent)
	if err != nil {
		return nil, err
	}
	if request.PartnerSite != "" {
		return s.acquirePartnerBandwidth(request)
	}
	if byteCount := max(request.SendBytes, request.ReceiveBytes); byteCount > maxGrantBytes {
		return nil, errcode.New(errcode.Invalid, "the request is for %d bytes; the maximum is %d", byteCount, maxGrantBytes)
	}
	now, uplink, downlink := time.Now(), linkDirection{site: caller.Site, isSending: true}, linkDirection{site: caller.Site}
	s.ChargeConsensusTraffic(now)
	if caller.Site == s.site {
		s.share.addGrant(request.SendBytes, request.ReceiveBytes, now)
	}
	receiveRate := s.getRate(downlink, now)
	delay := max(
		s.budgets.reserveBytes(uplink, request.SendBytes, s.getRate(uplink, now), now),
		s.budgets.reserveBytes(downlink, request.ReceiveBytes, receiveRate, now),
	)
	return &pb.AcquireBandwidthResponse{DelayNs: int64(delay), ReceiveBytesPerSecond: receiveRate}, nil
}
