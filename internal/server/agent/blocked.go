package agent

import (
	"context"
	"fmt"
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
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for name, u := range a.updaters {
		if name != request.Name && a.updaters[request.Name] != nil {
			continue
		}
		if description := u.fileCalls.DescribeOverdueCall(overdueDelay); description != "" {
			return &pb.BlockedRead{Description: fmt.Sprintf("in collection %q, %s", name, description)}, nil
		}
	}
	return &pb.BlockedRead{}, nil
}
