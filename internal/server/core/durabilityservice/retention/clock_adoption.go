package retention

import (
	"context"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/node"
)

// A core without a saved clock history cannot see a step that preceded its start. It continues the history of a voter,
// and deletes nothing until it has asked for that.

const (
	// clockRequestTimeout bounds the wait for a voter's history.
	clockRequestTimeout = 2 * time.Second
	// clockRequestInterval separates the rounds of requests.
	clockRequestInterval = time.Second
)

// clockHistoryCall returns the history of the core of site.
type clockHistoryCall func(ctx context.Context, site string) (*pb.ClockHistory, error)

// clockHistoryServer implements pb.ClockHistoriesServer.
type clockHistoryServer struct {
	pb.UnimplementedClockHistoriesServer
	service *Service
}

// Register adds pb.ClockHistoriesServer to runtime. If s has no saved history, its deletions then wait for RunLoops.
func (s *Service) Register(runtime *node.Runtime) {
	s.isAwaitingClockHistory.Store(len(s.clockHistory.encodeSamples()) == 0)
	pb.RegisterClockHistoriesServer(runtime.Server, clockHistoryServer{service: s})
}

func (c clockHistoryServer) GetClockHistory(ctx context.Context, _ *pb.Empty) (*pb.ClockHistory, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return nil, err
	}
	c.service.getDeletionTimes() // The caller takes the last sample as current.
	return &pb.ClockHistory{Samples: c.service.clockHistory.encodeSamples()}, nil
}

func (s *Service) runClockAdoption(ctx context.Context) {
	for range timing.Repeat(ctx, clockRequestInterval, timing.Immediately, timing.FixedDelay) {
		if !s.isAwaitingClockHistory.Load() {
			return
		}
		s.adoptClockHistory(ctx, s.replica.GetStatus(raftgroup.Access).Voters, s.fetchClockHistory)
	}
}

func (s *Service) fetchClockHistory(ctx context.Context, site string) (*pb.ClockHistory, error) {
	if site == s.site {
		return &pb.ClockHistory{}, nil
	}
	record := s.trust.GetSite(site)
	if record == nil {
		return nil, errcode.New(errcode.Unavailable, "site %s is not in the registry yet", site)
	}
	connection, err := s.dialer.GetConnection(transport.GetCoreTarget(record), "")
	if err != nil {
		return nil, err
	}
	history, err := pb.NewClockHistoriesClient(connection).GetClockHistory(ctx, &pb.Empty{})
	if errcode.IsUnimplemented(err) { // A core of federation version 4 keeps none.
		return &pb.ClockHistory{}, nil
	}
	return history, err
}

// adoptClockHistory continues the longest history of voters, which has the least downtime. It begins a new one if a
// majority of voters answers and none has a history, and otherwise changes nothing.
func (s *Service) adoptClockHistory(ctx context.Context, voters []string, fetchHistory clockHistoryCall) {
	ctx, cancel := context.WithTimeout(ctx, clockRequestTimeout)
	defer cancel()
	histories := make([]*pb.ClockHistory, len(voters))
	var calls sync.WaitGroup
	for i, site := range voters {
		calls.Go(func() { histories[i], _ = fetchHistory(ctx, site) }) // nil is no answer.
	}
	calls.Wait()
	var longest []*pb.ClockSample
	answerCount := 0
	for _, history := range histories {
		if history != nil {
			answerCount++
		}
		samples := history.GetSamples()
		if len(samples) > 0 && (longest == nil || samples[len(samples)-1].ElapsedNs > longest[len(longest)-1].ElapsedNs) {
			longest = samples
		}
	}
	if longest != nil || 2*answerCount > len(voters) {
		s.clockHistory.continueSamples(longest, time.Now())
		s.isAwaitingClockHistory.Store(false)
	}
}
