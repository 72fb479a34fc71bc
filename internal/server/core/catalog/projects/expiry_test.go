package projects

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/state/access"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

func TestOnePassLogsEveryExpiryThatIsDue(t *testing.T) {
	t.Parallel()
	const userCount, projectCount, expiresNanos = 64, 64, 2
	// The state machine's time precedes the expiry until every grant exists.
	var timeNanos atomic.Int64
	machines := catalogtest.NewMachines()
	machines[raftgroup.Access] = func(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
		entry.TimeNanos = timeNanos.Load()
		return access.Apply(tx, entry)
	}
	f := catalogtest.NewFixtureWithMachines(t, machines)
	for i := range userCount {
		f.Members.AddUser(catalogtest.Alice.Site, fmt.Sprint("student", i))
	}
	var projects errgroup.Group
	for projectIndex := range projectCount {
		projects.Go(func() error {
			command := &pb.SharingCommand{
				User: catalogtest.Alice.GetAddress(), Name: fmt.Sprint("study", projectIndex), ReadVersion: 1,
				Command: &pb.SharingCommand_CreateProject{CreateProject: &pb.Empty{}},
			}
			_, _, err := f.Core.ProposeSharing(f.Ctx, nil, command)
			for i := 0; i < userCount && err == nil; i++ {
				grant := &pb.Grant{User: fmt.Sprint("student", i, "@", catalogtest.Alice.Site), ExpiresNs: expiresNanos}
				command.Command = &pb.SharingCommand_AddGrant{AddGrant: grant}
				_, _, err = f.Core.ProposeSharing(f.Ctx, nil, command)
			}
			return err
		})
	}
	require.NoError(t, projects.Wait())
	timeNanos.Store(expiresNanos)
	require.NoError(t, expireGrants(f.Ctx, f.Core))
	hasExpired, err := sharing.HasExpiredGrant(f.Core.Replica.GetReader(raftgroup.Access), expiresNanos)
	require.NoError(t, err)
	require.False(t, hasExpired)
}
