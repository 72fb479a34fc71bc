package agent

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// overdueDelay is the age from which a call to the file system counts as blocked.
const overdueDelay = time.Second

// GetBlockedRead implements pb.AgentServer.
func (a *agent) GetBlockedRead(ctx context.Context, request *pb.BlockedReadRequest) (*pb.BlockedRead, error) {
	if err := a.requireUnconfirmedOwner(ctx); err != nil {
		return nil, err
	}
	return &pb.BlockedRead{Description: a.registry.DescribeBlockedRead(request.Name, overdueDelay)}, nil
}
