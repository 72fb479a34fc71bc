package keyclient

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
)

const (
	// answerValidity is how long an answer counts as evidence that its holder is up.
	answerValidity = 10 * time.Second
	// A holder is asked last for this long after a failed or stalled call, or a wrong partial.
	failurePenalty      = 30 * time.Second
	wrongPartialPenalty = time.Hour
)

// candidate is a holder in one epoch.
type candidate struct {
	shareIndex uint32
	// site has only a name if the registry lacks it.
	site *pb.Site
	// health has the number of calls in progress as its load.
	health  *peerhealth.Peer
	askedAt time.Time
}

// listCandidates returns the holders of epoch in random order, which spreads readers over them.
func (c *Client) listCandidates(epoch *pb.KeyEpoch) []*candidate {
	sites := c.trust.GetRegistry().GetSites()
	var candidates []*candidate
	for _, holder := range epoch.GetHolders() {
		name := holder.GetSite()
		site := &pb.Site{Name: name, State: pb.SiteState_SITE_STATE_UNREACHABLE}
		if index := slices.IndexFunc(sites, func(site *pb.Site) bool { return site.GetName() == name }); index >= 0 {
			site = sites[index]
		}
		if site.GetExpelled() {
			continue
		}
		candidates = append(candidates, &candidate{
			shareIndex: holder.GetShareIndex(), site: site, health: c.holders.GetPeer(name),
		})
	}
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return candidates
}

// rankHolder counts a holder whose site is not online as failed.
func (c *candidate) rankHolder() (*peerhealth.Peer, peerhealth.Rank) {
	rank := c.health.GetRank()
	rank.IsUnconfirmed = !c.health.HasAnsweredWithin(answerValidity)
	if state := c.site.GetState(); state != pb.SiteState_SITE_STATE_UP && state != pb.SiteState_SITE_STATE_DRAINING {
		rank.Severity = peerhealth.Failed
	}
	return c.health, rank
}
