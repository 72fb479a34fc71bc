package auditquery

import (
	"cmp"
	"container/heap"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/cache"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/catalog/listing"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// siteAuditTimeout is how long a site may take to begin its answer before it counts as unreachable.
const siteAuditTimeout = 5 * time.Second

// auditProgressInterval is far below a client's default timeout, and above siteAuditTimeout: a client fails
// over only before the first page.
const auditProgressInterval = 2 * siteAuditTimeout

// auditRepairInterval is how long the audit log can stay on one disk after the other is replaced. It is
// below the time in which the replica's mirror is rebuilt, after which an operator replaces the next.
const auditRepairInterval = time.Second

// auditExpiryInterval separates the deletions of expired segments.
const auditExpiryInterval = time.Minute

// removeExpiredSegments requires the machine's clock to agree with the voters', which a replica knows only while it is current.
func removeExpiredSegments(core *view.Core) {
	if _, err := core.Runtime.Trust.Clock.CheckTime(); err != nil || core.Replica.GetStaleness(raftgroup.Access) > auditExpiryInterval/2 {
		return
	}
	if err := core.AuditLog.RemoveExpiredSegments(); err != nil {
		core.Runtime.Logger.Warn("cannot delete the expired segments of the audit log", "error", err)
	}
}

// RunRepairs keeps the audit log on every metadata disk, and within its retention period, until ctx ends.
func RunRepairs(ctx context.Context, core *view.Core) {
	wasFailing, expiryTime := false, time.Now()
	for range timing.Repeat(ctx, auditRepairInterval) {
		if time.Since(expiryTime) >= auditExpiryInterval {
			expiryTime = time.Now()
			removeExpiredSegments(core)
		}
		err := core.AuditLog.RepairMirror()
		if err != nil && !wasFailing {
			core.Runtime.Logger.Warn("the audit log is not on every metadata disk", "error", err)
		}
		wasFailing = err != nil
	}
}

// skippedRecordBatchCount is the number of records that a scan skips between two reports of its progress.
const skippedRecordBatchCount = 1024

// scanLocalReads visits this site's records of reads through a name. For a collection they include
// reads of its files through projects, without the paths of other collections.
func scanLocalReads(
	ctx context.Context, core *view.Core, message *pb.ReadAuditRequest, visit func(*pb.AuditRecord) error, reportProgress func() error,
) error {
	skippedCount := 0
	return core.AuditLog.Scan(message.SinceNs, func(record *pb.AuditRecord) error {
		isSelected := record.Name == message.Name || keepCollectionPaths(record, message.Name)
		if message.SelectsStages {
			isSelected = record.StageId != 0
		}
		if isSelected && keepOverlappingPaths(record, message) {
			return cmp.Or(ctx.Err(), visit(record))
		}
		if skippedCount++; skippedCount%skippedRecordBatchCount == 0 {
			return cmp.Or(ctx.Err(), reportProgress())
		}
		return nil
	})
}

// keepCollectionPaths reduces a project's record to the paths of collection, and reports whether it has any.
func keepCollectionPaths(record *pb.AuditRecord, collection string) bool {
	record.Paths = slices.DeleteFunc(record.Paths, func(path []byte) bool {
		return !record.IsProject || !names.IsWithin(path, []byte(collection))
	})
	return len(record.Paths) > 0
}

// keepOverlappingPaths omits the paths that auditFilter would omit for message.Path, and reports whether that filter
// needs the record. One that it judges by more than its paths keeps one of them, since no path at all means every path.
func keepOverlappingPaths(record *pb.AuditRecord, message *pb.ReadAuditRequest) bool {
	if len(message.Path) == 0 || len(record.Paths) == 0 {
		return true
	}
	selected, first := getRecordPath(record, message.Name, message.Path), record.Paths[0]
	record.Paths = slices.DeleteFunc(record.Paths, func(path []byte) bool { return !hasOverlap(path, selected) })
	if len(record.Paths) > 0 {
		return true
	}
	record.Paths = append(record.Paths, first)
	// A read through a project that names no owner may make the audit incomplete; see isOfLostCollection.
	return record.StageId != 0 || record.OmittedPathCount > 0 || record.Action == view.ActionReadKeys ||
		record.IsProject && record.Name != message.Name && record.CollectionOwners[message.Name] == ""
}

// auditPager sends records in pages of about MaxPageBytes.
type auditPager struct {
	send     func(*pb.AuditPage) error
	page     *pb.AuditPage
	size     int
	sendTime time.Time
}

func newAuditPager(send func(*pb.AuditPage) error) *auditPager {
	return &auditPager{send: send, page: &pb.AuditPage{}, sendTime: time.Now()}
}

func (p *auditPager) addRecord(record *pb.AuditRecord) error {
	p.page.Records, p.size = append(p.page.Records, record), p.size+proto.Size(record)
	return p.sendIfDue()
}

// sendIfDue sends the page if it is full, or to show the progress of a scan that skips most records.
func (p *auditPager) sendIfDue() error {
	if p.size < listing.MaxPageBytes && time.Since(p.sendTime) < auditProgressInterval {
		return nil
	}
	due := p.page
	p.page, p.size, p.sendTime = &pb.AuditPage{}, 0, time.Now()
	return p.send(due)
}

func (s *Service) ReadSiteAudit(message *pb.ReadAuditRequest, stream grpc.ServerStreamingServer[pb.AuditPage]) error {
	if _, err := transport.RequirePeer(stream.Context(), principal.RoleCore); err != nil {
		return err
	}
	if err := names.ValidateName(message.Name); err != nil {
		return err
	}
	// The empty page tells the caller that this site is reachable, however long the scan takes.
	if err := stream.Send(&pb.AuditPage{}); err != nil {
		return err
	}
	pager := newAuditPager(stream.Send)
	scanErr := scanLocalReads(stream.Context(), s.core, message, pager.addRecord, pager.sendIfDue)
	if err := stream.Send(pager.page); err != nil {
		return err
	}
	return scanErr
}

func scanRemoteReads(
	ctx context.Context, core *view.Core, site *pb.Site, message *pb.ReadAuditRequest, visit func(*pb.AuditRecord) error, reportProgress func() error,
) error {
	if site.State == pb.SiteState_SITE_STATE_LOST {
		if site.StateSinceNs+int64(identity.MaxClockSkew) < message.SinceNs {
			return nil // A lost site authorizes no reads.
		}
		return errcode.New(errcode.Unavailable, "site %s is lost", site.Name)
	}
	client, err := core.ConnectToCore(site.Name, view.StreamLane)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(siteAuditTimeout, cancel)
	defer timer.Stop()
	pages, err := client.ReadSiteAudit(ctx, message)
	if err != nil {
		return err
	}
	return view.ReceivePages(pages, func(page *pb.AuditPage) error {
		timer.Stop()
		for _, record := range page.Records {
			if err := visit(record); err != nil {
				return err
			}
		}
		return reportProgress()
	})
}

// auditSource is one input of the merge, in time order.
type auditSource struct {
	// site is empty for the history of changes.
	site    string
	records chan *pb.AuditRecord
	// err is set before records is closed.
	err error
	// head is the next record, or nil at the end.
	head *pb.AuditRecord
	// index orders the records of equal times.
	index int
}

func startAuditSource(ctx context.Context, site string, scan func(visit func(*pb.AuditRecord) error) error) *auditSource {
	source := &auditSource{site: site, records: make(chan *pb.AuditRecord)}
	go func() {
		defer close(source.records)
		source.err = scan(func(record *pb.AuditRecord) error {
			select {
			case source.records <- record:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}()
	return source
}

func (s *Service) ReadAudit(message *pb.ReadAuditRequest, stream grpc.ServerStreamingServer[pb.AuditPage]) error {
	return view.ServeStream(s.core, message, stream, readAudit, pb.CatalogClient.ReadAudit)
}

func readAudit(ctx context.Context, r *view.Request, message *pb.ReadAuditRequest, send func(*pb.AuditPage) error) error {
	if err := names.ValidateTargetPath(message.Path); err != nil {
		return err
	}
	if err := r.ConfirmGroups(ctx, raftgroup.Access); err != nil {
		return err
	}
	if names.IsGroup(message.Name) {
		return readGroupHistory(ctx, r, message, send)
	}
	resolved, err := r.ResolveName(ctx, message.Name)
	if err != nil {
		return err
	}
	requiredRole := sharing.RoleManager
	if resolved.Collection != nil {
		requiredRole = sharing.RoleOwner // Its audit names projects that its managers may not know.
	}
	if err := resolved.RequireRole(requiredRole); err != nil {
		return err
	}
	historyIDs := []uint64{resolved.GetID()}
	if resolved.Collection != nil {
		projectIDs, err := sharing.ListProjectIDs(r.Replica.GetReader(raftgroup.Access), resolved.GetID())
		if err != nil {
			return err
		}
		historyIDs = append(historyIDs, projectIDs...)
	}
	pager := newAuditPager(func(page *pb.AuditPage) error {
		page.IsFiltered = true
		for _, record := range page.Records {
			record.StageId = 0 // The key of the project's sealed withdrawals derives from its first stage ID.
		}
		return send(page)
	})
	filter := &auditFilter{
		Request: r, resolved: resolved, path: message.Path, historyIDs: historyIDs,
		orphans: map[uint64]map[uint64][]orphanPaths{}, seeds: cache.New[uint64, *seedContent](maxCachedSeedPathCount),
	}
	if err := filter.loadCreation(); err != nil {
		return err
	}
	if len(message.Path) > 0 {
		if err := filter.loadHashes(ctx, message.Name); err != nil {
			return err
		}
		if resolved.Project == nil && len(filter.pathsByHash) > 0 {
			filter.findUnsavedDuplicate = sync.OnceValues(func() (bool, error) { return filter.hasDuplicateVersion(ctx, pager.sendIfDue) })
		}
		if err := filter.loadChanges(ctx, pager.sendIfDue); err != nil {
			return err
		}
		if err := filter.loadFormerHashes(ctx); err != nil {
			return err
		}
	}
	siteMessage := &pb.ReadAuditRequest{Name: message.Name, SinceNs: message.SinceNs, Path: message.Path}
	sources, err := mergeAuditLogs(ctx, r.Core, historyIDs, siteMessage, pager.sendIfDue, func(record *pb.AuditRecord) error {
		removals, err := filter.listTargetRemovals(record, pager.sendIfDue)
		if err != nil {
			return err
		}
		for _, record := range append([]*pb.AuditRecord{record}, removals...) {
			if err := filter.filterRecord(record, pager.addRecord); err != nil {
				return err
			}
		}
		return pager.sendIfDue()
	})
	if err != nil {
		return err
	}
	pager.page.UnreachableSites, err = membership.ListSitesLostInRestores(r.Replica.GetReader(raftgroup.Access),
		message.SinceNs-int64(identity.MaxClockSkew))
	if err != nil {
		return err
	}
	for _, source := range sources {
		if source.err != nil && source.site == "" {
			return source.err
		}
		if source.err != nil {
			pager.page.UnreachableSites = append(pager.page.UnreachableSites, source.site)
		}
		if errcode.Get(source.err) == errcode.Corrupt {
			loss := fmt.Errorf("site %s: %w; --since a later time avoids it", source.site, errcode.FromRPC(source.err))
			pager.page.Losses = append(pager.page.Losses, errcode.ToFailure(loss))
		}
	}
	if filter.hasUnattributedRecords {
		pager.page.Losses = append(pager.page.Losses, errcode.ToFailure(errcode.New(errcode.Corrupt,
			"records of a collection %q that a restore has lost are omitted, because they do not name its owner; "+
				"--since a later time avoids it", message.Name)))
	}
	return pager.send(pager.page)
}

// mergeAuditLogs visits, in time order, the histories with historyIDs and the logs of all sites. The
// sources that it returns have ended. It calls reportProgress while it waits and a site skips records.
func mergeAuditLogs(
	ctx context.Context, core *view.Core, historyIDs []uint64, message *pb.ReadAuditRequest,
	reportProgress func() error, visit func(*pb.AuditRecord) error,
) ([]*auditSource, error) {
	ctx, cancel := context.WithCancel(ctx)
	progress := make(chan struct{}, 1)
	sources := startAuditSources(ctx, core, historyIDs, message, func() error {
		select {
		case progress <- struct{}{}:
		default:
		}
		return nil
	})
	err := cmp.Or(mergeAuditSources(sources, progress, reportProgress, visit), ctx.Err())
	cancel()
	for _, source := range sources {
		for range source.records {
		}
	}
	return sources, err
}

func scanHistory(core *view.Core, id uint64, message *pb.ReadAuditRequest, visit func(*pb.AuditRecord) error) error {
	return sharing.ScanHistoryWithGroupDeletions(core.Replica.GetReader(raftgroup.Access), id, func(record *pb.AuditRecord) error {
		if record.TimeNs < message.SinceNs {
			return nil
		}
		record.NameId = id
		return visit(record)
	})
}

func startAuditSources(
	ctx context.Context, core *view.Core, historyIDs []uint64, message *pb.ReadAuditRequest, reportProgress func() error,
) (sources []*auditSource) {
	for _, id := range historyIDs {
		sources = append(sources, startAuditSource(ctx, "", func(visit func(*pb.AuditRecord) error) error {
			return scanHistory(core, id, message, visit)
		}))
	}
	for _, site := range core.Runtime.Trust.GetRegistry().GetSites() {
		sources = append(sources, startAuditSource(ctx, site.Name, func(visit func(*pb.AuditRecord) error) error {
			if site.Name == core.Runtime.Principal.Site {
				return scanLocalReads(ctx, core, message, visit, reportProgress)
			}
			return scanRemoteReads(ctx, core, site, message, visit, reportProgress)
		}))
	}
	return sources
}

// receiveHead waits for the next record, and calls reportProgress for each signal on progress meanwhile.
func (s *auditSource) receiveHead(progress <-chan struct{}, reportProgress func() error) error {
	for {
		select {
		case s.head = <-s.records:
			return nil
		case <-progress:
			if err := reportProgress(); err != nil {
				return err
			}
		}
	}
}

// sourceHeap has the sources that have not ended, by the time of their heads and then by their indexes.
type sourceHeap []*auditSource

func (h sourceHeap) Len() int      { return len(h) }
func (h sourceHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h sourceHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].head.TimeNs, h[j].head.TimeNs), cmp.Compare(h[i].index, h[j].index)) < 0
}
func (h *sourceHeap) Push(source any) { *h = append(*h, source.(*auditSource)) }
func (h *sourceHeap) Pop() (source any) {
	source, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return source
}

func mergeAuditSources(sources []*auditSource, progress <-chan struct{}, reportProgress func() error, visit func(*pb.AuditRecord) error) error {
	var pending sourceHeap
	advanceSource := func(source *auditSource) error {
		err := source.receiveHead(progress, reportProgress)
		if err == nil && source.head != nil {
			heap.Push(&pending, source)
		}
		return err
	}
	for index, source := range sources {
		source.index = index
		if err := advanceSource(source); err != nil {
			return err
		}
	}
	for len(pending) > 0 {
		earliest := heap.Pop(&pending).(*auditSource)
		if err := visit(earliest.head); err != nil {
			return err
		}
		if err := advanceSource(earliest); err != nil {
			return err
		}
	}
	return nil
}
