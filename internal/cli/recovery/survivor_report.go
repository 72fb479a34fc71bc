package recovery

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/backup"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

const (
	probeTimeout = 5 * time.Second
	// diskReadTimeout bounds each answer for which a node that is known to run reads its disks.
	diskReadTimeout = time.Minute
)

// survivorReport is what one surviving node, or one replica that `core reset` has moved aside, knows of the lost history.
type survivorReport struct {
	site string
	// registry is nil for a node that predates pb.DirectoryWitness, which reports only registryVersion.
	registry        *pb.SiteRegistry
	registryVersion uint64
	// abandonedIndex is of the last undone restore that the node had followed, or 0.
	abandonedIndex uint64
	// committedIndexes are those of the last commands that a gateway has seen, or zeros.
	committedIndexes backup.Indexes
	committedTerms   [len(backup.Indexes{})]uint64
	// wasPaused is set if the gateway's core may have applied commands after committedIndexes.
	wasPaused bool
	// failure is set if the node runs, but has not answered every call.
	failure error
	isCore  bool
	// status and replica may be nil.
	status  *pb.ReplicaStatus
	replica *replica
	sources []*source
	// replicaReport and raftClient are nil unless the node is a running core with a replica.
	replicaReport *survivorReport
	raftClient    pb.RaftClient
}

// replica is a surviving copy of the metadata, of any history.
type replica struct {
	sendExtract func(context.Context, *pb.ReplicaExtractRequest, func(*pb.ReplicaExtractChunk) error) error
	access      *backup.Extract
}

func (r *replica) readExtract(ctx context.Context, request *pb.ReplicaExtractRequest) (*backup.Extract, error) {
	extract := &backup.Extract{Memory: kv.NewMemory()}
	return extract, r.sendExtract(ctx, request, extract.AddChunk)
}

var (
	// errEmptyReplica is also returned for a replica of another federation.
	errEmptyReplica   = errors.New("it has no state of this federation")
	errEarlierRelease = errors.New("its release cannot send its state")
)

// collectSurvivorReports asks every core and gateway, and reads this core's disks. It leaves the newest registry
// in s.Trust.
func (s stoppedCore) collectSurvivorReports(ctx context.Context) []*survivorReport {
	var local []*survivorReport
	for {
		registry := s.Trust.GetRegistry()
		answers := s.askNodes(ctx, registry)
		for _, answer := range answers {
			s.Trust.Update(answer.registry)
		}
		own := &survivorReport{site: s.Config.Site, registry: registry, registryVersion: registry.GetVersion(), isCore: true}
		own.abandonedIndex = s.Trust.GetAbandonedIndex()
		local = append(local, own)
		// A newer registry may have other sites, addresses and authorities.
		if s.Trust.GetRegistry() == registry {
			if newest := backup.FindNewestBackup(s.Config.StateDirectories, registry); newest != nil {
				own.sources = []*source{newFileSource(newest)}
			}
			answers = slices.Concat(local, answers)
			// Among equal sources, the first is selected, and this site's need no transfer.
			return slices.Concat(s.readResetReplicas(ctx, answers), answers)
		}
	}
}

// readResetReplicas omits a replica that is empty or corrupt, or that follows a restore which was undone.
func (s stoppedCore) readResetReplicas(ctx context.Context, nodes []*survivorReport) (reports []*survivorReport) {
	for _, root := range consensus.ListResetReplicas(s.replica) {
		report, err := s.readResetReplica(ctx, root, nodes)
		if err == nil && !raftgroup.IsUndoneIndex(report.registryVersion, s.Trust.GetRegistry()) {
			reports = append(reports, report)
		}
	}
	return reports
}

func (s stoppedCore) readResetReplica(ctx context.Context, root string, reports []*survivorReport) (*survivorReport, error) {
	others := slices.DeleteFunc(listSources(reports), func(other *source) bool { return other.kind == resetReplica })
	reset := &consensus.ResetReplica{Root: root, Machines: s.replica.Machines, CommittedTerms: listLeaderTerms(reports, others)}
	sendExtract := func(_ context.Context, request *pb.ReplicaExtractRequest, send func(*pb.ReplicaExtractChunk) error) error {
		return reset.ReadGroup(request.Group, func(state kv.Reader, last *pb.RaftAppliedState) error {
			return backup.SendExtract(state, last.GetIndex(), last.GetTerm(), request, send)
		})
	}
	report, err := s.readReplica(ctx, s.Config.Site, &replica{sendExtract: sendExtract})
	if err != nil {
		return nil, err
	}
	resetSource, err := newResetSource(reset)
	report.sources = []*source{resetSource}
	return report, err
}

func (s stoppedCore) readReplica(ctx context.Context, site string, surviving *replica) (_ *survivorReport, err error) {
	if surviving.access, err = surviving.readExtract(ctx, &pb.ReplicaExtractRequest{Group: raftgroup.Access}); err != nil {
		return nil, err
	}
	registry, err := membership.GetRegistry(surviving.access)
	if err != nil || registry.FederationId != s.Trust.GetRegistry().GetFederationId() {
		return nil, errEmptyReplica
	}
	return &survivorReport{site: site, registry: registry, registryVersion: registry.Version, replica: surviving}, nil
}

func (s stoppedCore) askNodes(ctx context.Context, registry *pb.SiteRegistry) []*survivorReport {
	var targets []transport.Target
	for _, site := range registry.GetSites() {
		if !site.Expelled {
			targets = append(append(targets, transport.GetCoreTarget(site)), transport.GetGatewayTargets(site)...)
		}
	}
	answers := make([][]*survivorReport, len(targets))
	var probes sync.WaitGroup
	for i, target := range targets {
		probes.Go(func() { answers[i] = s.askNode(ctx, target) })
	}
	probes.Wait()
	return slices.Concat(answers...)
}

// probeNode fails unless the node runs. The report is nil for release 35c7da3, which gives none to a core.
func probeNode(ctx context.Context, connection grpc.ClientConnInterface) (*pb.NodeReport, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	report, err := pb.NewNodeReporterClient(connection).GetNodeReport(ctx, &pb.Empty{})
	if errcode.IsUnimplemented(err) || errcode.Get(errcode.FromRPC(err)) == errcode.Denied {
		return nil, nil
	}
	return report, err
}

// askNode returns the node and its replica, as far as they answer.
func (s stoppedCore) askNode(ctx context.Context, target transport.Target) []*survivorReport {
	connection, err := s.Dialer.GetConnection(target, "")
	if err != nil {
		return nil
	}
	report, err := probeNode(ctx, connection)
	// A gateway without a report tells nothing.
	if err != nil || report == nil && target.Peer.Role != principal.RoleCore {
		return nil
	}
	callContext, cancelCalls := context.WithTimeout(ctx, diskReadTimeout)
	defer cancelCalls()
	node := &survivorReport{site: target.Peer.Site, registryVersion: report.GetRegistryVersion()}
	node.abandonedIndex = report.GetAbandonedIndex()
	indexes := report.GetCommittedIndexes()
	node.wasPaused = len(indexes) > len(node.committedIndexes)
	if node.wasPaused {
		indexes = indexes[len(node.committedIndexes):]
	}
	copy(node.committedIndexes[:], indexes)
	copy(node.committedTerms[:], report.GetCommittedTerms())
	node.registry, err = pb.NewDirectoryWitnessClient(connection).GetCachedDirectory(callContext, &pb.Empty{})
	node.failure = getFailure(err)
	if target.Peer.Role != principal.RoleCore {
		return []*survivorReport{node}
	}
	node.isCore = true
	var statusError, sourcesError error
	client := pb.NewReplicaWitnessClient(connection)
	node.status, statusError = pb.NewReplicaAdministrationClient(connection).
		GetReplicaStatus(callContext, &pb.ReplicaStatusRequest{})
	node.sources, sourcesError = listRemoteSources(callContext, node.site, client)
	sendExtract := func(
		ctx context.Context, request *pb.ReplicaExtractRequest, send func(*pb.ReplicaExtractChunk) error,
	) error {
		request.IncludesLog = len(node.sources) > 0 && node.sources[0].includesLog[request.Group]
		return receiveStream(ctx, client.GetReplicaExtract, request, send)
	}
	state, err := s.readReplica(ctx, node.site, &replica{sendExtract: sendExtract})
	node.failure = cmp.Or(node.failure, getFailure(statusError), sourcesError, getFailure(err))
	if err != nil {
		node.sources = slices.DeleteFunc(node.sources, func(remote *source) bool { return remote.kind == runningReplica })
		return []*survivorReport{node}
	}
	node.replicaReport, node.raftClient = state, pb.NewRaftClient(connection)
	return []*survivorReport{node, state}
}

// getFailure returns err, unless it only shows that the node predates the method or has been reset.
func getFailure(err error) error {
	if errcode.IsUnimplemented(err) || errors.Is(err, errEmptyReplica) {
		return nil
	}
	return err
}

// receiveStream calls visit with each message of a stream, and waits at most diskReadTimeout for each.
func receiveStream[Request, Message any](
	ctx context.Context,
	open func(context.Context, *Request, ...grpc.CallOption) (grpc.ServerStreamingClient[Message], error),
	request *Request, visit func(*Message) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(diskReadTimeout, cancel)
	defer timer.Stop()
	stream, err := open(ctx, request)
	for err == nil {
		var message *Message
		if message, err = stream.Recv(); err == nil {
			timer.Reset(diskReadTimeout)
			err = visit(message)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
