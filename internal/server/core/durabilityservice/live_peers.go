package durabilityservice

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// waitForLivePeers is waitUntilReady for a check that counts a site only if its core has been heard since this call
// began. An earlier heartbeat may be that of a site which was destroyed before the save. The cores are asked, so that
// the call need not wait for their next heartbeats.
func (s *service) waitForLivePeers(ctx context.Context, check func(isLive func(site string) bool) error) error {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	sites := s.trust.GetDirectory().GetSites()
	answers, hasAnswered := make(chan string, len(sites)), map[string]bool{}
	for _, site := range sites {
		go func() {
			if s.wasRecentlyHeard(site.Name) && s.pingCore(ctx, site) == nil {
				answers <- site.Name
			}
		}()
	}
	for {
		peers := s.replica.GetPeers()
		err := check(func(site string) bool {
			lastHeard := peers[site].LastHeard
			return time.Since(lastHeard) < peerIdleTimeout && (hasAnswered[site] || lastHeard.After(startTime))
		})
		if errcode.Get(err) != errcode.Unavailable {
			return err
		}
		select {
		case site := <-answers:
			hasAnswered[site] = true
		case <-time.After(readinessPollInterval):
		case <-ctx.Done():
			return err
		}
	}
}

// pingCore uses a call that every release since federation version 2 answers from memory.
func (s *service) pingCore(ctx context.Context, site *pb.Site) error {
	connection, err := s.dialer.GetConnection(transport.GetCoreTarget(site), "")
	if err == nil {
		_, err = pb.NewClockClient(connection).GetVoterTime(ctx, &pb.Empty{})
	}
	return err
}
