package federation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

const (
	// holderProbeTimeout bounds one call to the holder of an epoch. One that has exited fails at once.
	holderProbeTimeout = 2 * time.Second
	// takeoverTimeout is the silence of a holder after which another installation may take its place.
	// It exceeds a restart of the holder or of its gateway.
	takeoverTimeout = 10 * time.Second
	// refusalLifetime is five claims of a refused instance.
	refusalLifetime = 10 * time.Second
	// maxEpochLag is how long the local replica may lack a committed entry and still vouch for an epoch.
	maxEpochLag = time.Second
	// maxInstanceSize bounds an encoded pb.Instance, in bytes.
	maxInstanceSize = 8 << 10
)

// instanceService implements pb.InstancesServer.
type instanceService struct {
	pb.UnimplementedInstancesServer
	core   *service
	claims claimTracker

	mutex sync.Mutex
	// refusals is by node and copy ID.
	refusals map[string]refusal
}

type refusal struct {
	node      principal.Principal
	claimant  *pb.Instance
	warning   *pb.Warning
	expiresAt time.Time
}

func registerInstanceService(core *service) {
	s := &instanceService{core: core, refusals: map[string]refusal{}}
	pb.RegisterInstancesServer(core.runtime.Server, s)
	core.runtime.Server.SetCallerCheck(s.verifyCallerEpoch)
	core.runtime.AddWarnings(s.listWarnings)
}

// verifyCallerEpoch refuses a fenced instance. A node needs a core for all that it acknowledges, deletes
// or serves, so that holds even before the instance learns of it.
func (s *instanceService) verifyCallerEpoch(ctx context.Context, caller principal.Principal, method string) error {
	if !caller.Role.HasInstanceEpoch() || method == pb.Histories_CheckHistory_FullMethodName ||
		method == pb.Instances_ClaimEpoch_FullMethodName {
		return nil
	}
	state, err := s.getEpochState(ctx)
	if err != nil {
		return err
	}
	return membership.VerifyEpoch(state, caller, transport.GetInstanceEpoch(ctx))
}

// getEpochState waits for a replica that is known to lag, whose core can still commit in other groups. One that is
// cut off commits nothing.
func (s *instanceService) getEpochState(ctx context.Context) (kv.Reader, error) {
	if s.core.replica.GetLag(raftgroup.Access) > maxEpochLag {
		return s.core.getCurrentState(ctx)
	}
	return s.core.replica.GetReader(raftgroup.Access), nil
}

func (s *instanceService) ClaimEpoch(ctx context.Context, claim *pb.ClaimEpochRequest) (*pb.ClaimEpochResponse, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleStore, principal.RoleGateway, principal.RoleAgent)
	if err != nil {
		return nil, err
	}
	if size := proto.Size(claim.Instance); claim.Instance.GetId() == "" || size > maxInstanceSize {
		return nil, errcode.New(errcode.Invalid, "instance has %d bytes, expected an id and at most %d",
			size, maxInstanceSize)
	}
	certificate, err := transport.GetUnverifiedCertificate(ctx) // RequirePeer has verified it.
	if err != nil {
		return nil, err
	}
	claim.Instance.PublicKey = certificate.Key
	// The holder's periodic claim costs one local read.
	state, err := s.getEpochState(ctx)
	if err != nil {
		return nil, err
	}
	record, err := membership.GetNodeRecord(state, caller)
	if err == nil && s.claims.recordClaim(caller, record.Holder.GetId(), claim) {
		return &pb.ClaimEpochResponse{IsDuplicated: true}, nil
	}
	if err != nil || record.Holder.GetId() == claim.Instance.Id && record.Epoch >= claim.PreviousEpoch {
		return &pb.ClaimEpochResponse{Epoch: record.Epoch, FollowsGap: s.claims.hasClaimGap(caller)}, err
	}
	if state, err = s.core.getCurrentState(ctx); err != nil {
		return nil, err
	}
	if record, err = membership.GetNodeRecord(state, caller); err != nil {
		return nil, err
	}
	if !isInstanceChosen(record, claim.Instance) && (membership.IsFenced(record, caller.Role, claim) || s.isHolderAlive(ctx, caller, record, claim)) {
		return s.refuseClaim(caller, record.Holder, claim.Instance), nil
	}
	if ctx.Err() != nil {
		return nil, ctx.Err() // The probes were cut short.
	}
	record, err = proposeAs(ctx, s.core, caller.Role, &pb.MembershipCommand{Command: &pb.MembershipCommand_ClaimEpoch{
		ClaimEpoch: &pb.ClaimEpochCommand{
			Instance: claim.Instance, ExpectedEpoch: record.Epoch, PreviousEpoch: claim.PreviousEpoch,
		},
	}}, &pb.NodeRecord{})
	return &pb.ClaimEpochResponse{Epoch: record.GetEpoch()}, err
}

// isHolderAlive reports whether the holder of record answers.
func (s *instanceService) isHolderAlive(
	ctx context.Context, node principal.Principal, record *pb.NodeRecord, claim *pb.ClaimEpochRequest,
) bool {
	holder, deadline := record.Holder, time.Now()
	if holder == nil {
		return false
	}
	targets := []transport.Target{{Address: holder.GetAddress(), Peer: node}}
	if node.Role == principal.RoleAgent {
		targets = transport.GetAgentTargets(s.core.runtime.Trust.GetSite(node.Site), node.Name)
	}
	// Another boot may be the clone of a virtual machine. A rebooted store or gateway does not wait for
	// that, because it answers the probe itself.
	mayBeClone := node.Role.IsSiteNode() && holder.GetBootId() != claim.Instance.BootId
	if mayBeClone || !principal.IsSameInstallation(holder, claim.Instance) {
		deadline = deadline.Add(takeoverTimeout)
	}
	for range timing.Repeat(ctx, detectorInterval, timing.Immediately, timing.FixedDelay) {
		for _, target := range targets {
			answer, err := s.probeInstance(ctx, target)
			switch {
			case err == nil && answer.Id == holder.GetId():
				return true
			case err == nil && answer.Id == claim.Instance.Id && node.Role.IsSiteNode():
				return false // The claimant has the holder's address.
			}
		}
		if time.Now().After(deadline) {
			break
		}
	}
	return false
}

// probeInstance uses a new connection, since a cached one fails without dialing while it backs off.
func (s *instanceService) probeInstance(ctx context.Context, target transport.Target) (*pb.Instance, error) {
	ctx, cancel := context.WithTimeout(ctx, holderProbeTimeout)
	defer cancel()
	runtime := s.core.runtime
	dialer := transport.NewDialer(runtime.Credentials, runtime.Trust, runtime.Dialer.GetProxy())
	defer dialer.Close()
	connection, err := dialer.GetConnection(target, "")
	if err != nil {
		return nil, err
	}
	return pb.NewInstanceReporterClient(connection).GetInstance(ctx, &pb.Empty{})
}

func describeInstance(instance *pb.Instance) string {
	if instance == nil {
		return "the copy that was enrolled last"
	}
	return fmt.Sprintf("copy %s on host %.100q with configuration %.300q",
		principal.GetCopyID(instance), instance.Host, instance.ConfigPath)
}

// refuseClaim raises a warning that lasts while claimant keeps asking.
func (s *instanceService) refuseClaim(node principal.Principal, holder, claimant *pb.Instance) *pb.ClaimEpochResponse {
	copyID := principal.GetCopyID(claimant)
	message := fmt.Sprintf("%s has two copies: %s holds its epoch, and %s is refused; stop the second, or have "+
		"an administrator of %s run 'fedstore node select %s %s %s' to use it instead",
		node, describeInstance(holder), describeInstance(claimant), node.Site, node.Role, node.Name, copyID)
	key := node.String() + copyID
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refusals[key] = refusal{node, claimant, &pb.Warning{Kind: "duplicate_node", Message: message}, time.Now().Add(refusalLifetime)}
	return &pb.ClaimEpochResponse{Refusal: message, Holder: holder}
}

// isInstanceChosen reports whether instance holds the epoch of record, or is of the selected copy.
func isInstanceChosen(record *pb.NodeRecord, instance *pb.Instance) bool {
	return instance.Id == record.Holder.GetId() || principal.GetCopyID(instance) == record.SelectedCopyId
}

func (s *instanceService) listWarnings() (warnings []*pb.Warning) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.refusals, func(_ string, entry refusal) bool {
		record, err := membership.GetNodeRecord(s.core.replica.GetReader(raftgroup.Access), entry.node)
		return time.Now().After(entry.expiresAt) || err == nil && isInstanceChosen(record, entry.claimant)
	})
	for _, key := range slices.Sorted(maps.Keys(s.refusals)) {
		warnings = append(warnings, s.refusals[key].warning)
	}
	return warnings
}

func (s *instanceService) SelectInstance(
	ctx context.Context, request *pb.SelectInstanceRequest,
) (*pb.NodeRecord, error) {
	command := &pb.MembershipCommand{Command: &pb.MembershipCommand_SelectInstance{SelectInstance: request}}
	return proposeAs(ctx, s.core, principal.RoleAdmin, command, &pb.NodeRecord{})
}

func (s *instanceService) RegisterNode(ctx context.Context, request *pb.RegisterNodeRequest) (*pb.NodeRecord, error) {
	command := &pb.MembershipCommand{Command: &pb.MembershipCommand_RegisterNode{RegisterNode: request}}
	return proposeAs(ctx, s.core, principal.RoleGateway, command, &pb.NodeRecord{})
}
