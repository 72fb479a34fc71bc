package backups

import (
	"context"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// backupRequestTimeout bounds one request to another core, which answers within about a second.
const backupRequestTimeout = 3 * time.Second

// RequestBackups returns, for each site that is neither lost nor leaving, a log index that its newest backup
// includes, or 0. A leaving site erases its disks without counting as a failure.
func (r *Requester) RequestBackups(ctx context.Context, minLogIndex uint64) map[string]uint64 {
	ctx, cancel := context.WithTimeout(ctx, backupRequestTimeout)
	defer cancel()
	indexBySite := map[string]uint64{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, site := range r.trust.GetRegistry().GetSites() {
		if site.State == pb.SiteState_SITE_STATE_LOST || site.Leaving {
			continue
		}
		calls.Go(func() {
			logIndex := r.requestSiteBackup(ctx, site, minLogIndex)
			mutex.Lock()
			defer mutex.Unlock()
			indexBySite[site.Name] = logIndex
		})
	}
	calls.Wait()
	return indexBySite
}

func (r *Requester) requestSiteBackup(ctx context.Context, site *pb.Site, minLogIndex uint64) uint64 {
	if site.Name == r.site {
		return r.requestBackup(ctx, minLogIndex)
	}
	var position *pb.BackupPosition
	connection, err := r.dialer.GetConnection(transport.GetCoreTarget(site), "")
	if err == nil && placement.IsOnline(site.State) {
		position, _ = pb.NewBackupsClient(connection).RequestBackup(ctx, &pb.BackupPosition{LogIndex: minLogIndex})
	}
	return position.GetLogIndex()
}
