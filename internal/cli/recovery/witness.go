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

// witness is what one surviving node, or one replica that `core reset` has moved aside, knows of the lost history.
type witness struct {
	site string
	// directory is nil for a node that predates pb.DirectoryWitness, which reports only directoryVersion.
	directory        *pb.Directory
	directoryVersion uint64
	// abandonedIndex is of the last undone restore that the node had followed, or 0.
	abandonedIndex uint64
	// committedIndexes are those of the last commands that a gateway has seen, or zeros.
	committedIndexes backup.Indexes
	committedTerms   [len(backup.Indexes{})]uint64
	// wasPaused is set if the gateway's core may have applied commands after committedIndexes.
	wasPaused bool
	// failure is set if the node runs, but has not answered every call.
	failure error
	// The fields of a core. Each may be nil.
	status       *pb.ReplicaStatus
	replica      *replica
	newestBackup *pb.ArchivedBackup
}

// replica is a surviving copy of the metadata.
type replica struct {
	// resetPath is empty for a running core.
	resetPath   string
	sendExtract func(context.Context, *pb.ReplicaExtractRequest, func(*pb.ReplicaExtractChunk) error) error
	// extracts are those of the access group and the durability group.
	extracts [len(backup.Indexes{})]*backup.Extract
}

func (r *replica) readExtract(ctx context.Context, request *pb.ReplicaExtractRequest) (*backup.Extract, error) {
	extract := &backup.Extract{Memory: kv.NewMemory()}
	return extract, r.sendExtract(ctx, request, extract.AddChunk)
}

// errEmptyReplica is also returned for a replica of another federation.
var errEmptyReplica = errors.New("it has no state of this federation")

// collectWitnesses asks every core and gateway, and reads this core's disks. It leaves the newest directory
// in s.Trust.
func (s stoppedCore) collectWitnesses(ctx context.Context) []*witness {
	var local []*witness
	for {
		directory := s.Trust.GetDirectory()
		answers := s.askNodes(ctx, directory)
		for _, answer := range answers {
			s.Trust.Update(answer.directory)
		}
		own := &witness{site: s.Config.Site, directory: directory, directoryVersion: directory.GetVersion()}
		own.abandonedIndex = s.Trust.GetAbandonedIndex()
		local = append(local, own)
		// A newer directory may have other sites, addresses and authorities.
		if s.Trust.GetDirectory() == directory {
			own.newestBackup = backup.FindNewestBackup(s.Config.StateDirectories, directory)
			return slices.Concat(local, s.readResetReplicas(ctx), answers)
		}
	}
}

// readResetReplicas omits a replica that is empty or corrupt, or that follows a restore which was undone.
func (s stoppedCore) readResetReplicas(ctx context.Context) (witnesses []*witness) {
	for _, root := range consensus.ListResetReplicas(s.replica) {
		w, err := s.readResetReplica(ctx, root)
		if err == nil && !raftgroup.IsUndoneIndex(w.directoryVersion, s.Trust.GetDirectory()) {
			witnesses = append(witnesses, w)
		}
	}
	return witnesses
}

func (s stoppedCore) readResetReplica(ctx context.Context, root string) (*witness, error) {
	source := &replica{resetPath: root}
	source.sendExtract = func(
		_ context.Context, request *pb.ReplicaExtractRequest, send func(*pb.ReplicaExtractChunk) error,
	) error {
		return consensus.ReadResetState(s.replica, root, request.Group, func(state kv.Reader, last *pb.RaftAppliedState) error {
			return backup.SendExtract(state, last.GetIndex(), last.GetTerm(), request, send)
		})
	}
	return s.readReplica(ctx, s.Config.Site, source)
}

func (s stoppedCore) readReplica(ctx context.Context, site string, source *replica) (_ *witness, err error) {
	for group := range raftgroup.ID(len(source.extracts)) {
		if source.extracts[group], err = source.readExtract(ctx, &pb.ReplicaExtractRequest{Group: group}); err != nil {
			return nil, err
		}
	}
	directory, err := membership.GetDirectory(source.extracts[raftgroup.Access])
	if err != nil || directory.FederationId != s.Trust.GetDirectory().GetFederationId() {
		return nil, errEmptyReplica
	}
	return &witness{site: site, directory: directory, directoryVersion: directory.Version, replica: source}, nil
}

func (s stoppedCore) askNodes(ctx context.Context, directory *pb.Directory) []*witness {
	var targets []transport.Target
	for _, site := range directory.GetSites() {
		if !site.Expelled {
			targets = append(append(targets, transport.GetCoreTarget(site)), transport.GetGatewayTargets(site)...)
		}
	}
	answers := make([][]*witness, len(targets))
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
func (s stoppedCore) askNode(ctx context.Context, target transport.Target) []*witness {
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
	node := &witness{site: target.Peer.Site, directoryVersion: report.GetDirectoryVersion()}
	node.abandonedIndex = report.GetAbandonedIndex()
	indexes := report.GetCommittedIndexes()
	node.wasPaused = len(indexes) > len(node.committedIndexes)
	if node.wasPaused {
		indexes = indexes[len(node.committedIndexes):]
	}
	copy(node.committedIndexes[:], indexes)
	copy(node.committedTerms[:], report.GetCommittedTerms())
	node.directory, err = pb.NewDirectoryWitnessClient(connection).GetCachedDirectory(callContext, &pb.Empty{})
	node.failure = getFailure(err)
	if target.Peer.Role != principal.RoleCore {
		return []*witness{node}
	}
	var statusError, backupError error
	client := pb.NewReplicaWitnessClient(connection)
	node.status, statusError = pb.NewReplicaAdministrationClient(connection).
		GetReplicaStatus(callContext, &pb.ReplicaStatusRequest{})
	node.newestBackup, backupError = client.GetNewestBackup(callContext, &pb.Empty{})
	sendExtract := func(
		ctx context.Context, request *pb.ReplicaExtractRequest, send func(*pb.ReplicaExtractChunk) error,
	) error {
		return receiveStream(ctx, client.GetReplicaExtract, request, send)
	}
	state, err := s.readReplica(ctx, node.site, &replica{sendExtract: sendExtract})
	node.failure = cmp.Or(node.failure, getFailure(statusError), getFailure(backupError), getFailure(err))
	if err != nil {
		return []*witness{node}
	}
	return []*witness{node, state}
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
