package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// clockQueryTimeout covers a connection and a call over the longest link.
const clockQueryTimeout = 1500 * time.Millisecond

// synchronizeClock gives the node's clock the voters' time, and reports whether any core knew it.
func (r *Runtime) synchronizeClock(ctx context.Context) bool {
	registry := r.Trust.GetRegistry()
	dialer := transport.NewDialer(nil, identity.NewTrustIgnoringTime(registry), r.Dialer.GetProxy())
	defer dialer.Close()
	for _, isOwnSite := range []bool{true, false} {
		sites := slices.DeleteFunc(slices.Clone(registry.GetSites()), func(site *pb.Site) bool {
			return site.GetState() == pb.SiteState_SITE_STATE_LOST || (site.GetName() == r.Principal.Site) != isOwnSite
		})
		if reading := queryVoterTime(ctx, dialer, sites); reading != nil {
			r.Trust.Clock.SetVoterTime(reading.GetUnixNs())
			return true
		}
	}
	return false
}

// queryVoterTime returns the first answer of the cores of sites, or nil.
func queryVoterTime(ctx context.Context, dialer *transport.Dialer, sites []*pb.Site) *pb.ClockReading {
	ctx, cancel := context.WithTimeout(ctx, clockQueryTimeout)
	defer cancel()
	readings := make(chan *pb.ClockReading, len(sites))
	var queries sync.WaitGroup
	for _, site := range sites {
		queries.Go(func() {
			connection, err := dialer.GetConnection(transport.GetCoreTarget(site), "")
			if err != nil {
				return
			}
			if reading, err := pb.NewClockClient(connection).GetVoterTime(ctx, &pb.Empty{}); err == nil {
				readings <- reading
				cancel()
			}
		})
	}
	queries.Wait()
	close(readings)
	return <-readings
}

func (r *Runtime) listClockWarnings() []*pb.Warning {
	_, err := r.Trust.Clock.CheckTime()
	if err == nil {
		return nil
	}
	message := err.Error() + "; the node uses theirs and issues no certificates, so correct its clock"
	return []*pb.Warning{{Kind: "clock_wrong", Message: message}}
}
