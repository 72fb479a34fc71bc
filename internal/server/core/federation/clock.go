package federation

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus"
)

// clockService implements pb.ClockServer.
type clockService struct {
	pb.UnimplementedClockServer
	replica *consensus.Node
}

func (s clockService) GetVoterTime(context.Context, *pb.Empty) (*pb.ClockReading, error) {
	voterTime := s.replica.GetVoterTime()
	if !voterTime.IsAgreed() {
		return nil, errcode.New(errcode.Unavailable, "the core knows no time on which a majority of the voters agrees")
	}
	return &pb.ClockReading{UnixNs: voterTime.Lower, RaftId: s.replica.GetRaftID()}, nil
}
