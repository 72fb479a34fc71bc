package node

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/coreclient"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// claimFile holds the node's last pb.ClaimEpochRequest, updated with its outcome.
	claimFile = "instance"
	// claimInterval is how long a fenced instance keeps running. The cores refuse it meanwhile.
	claimInterval = 2 * time.Second
	// claimTimeout covers the core's probes of the holder, and an election.
	claimTimeout = 30 * time.Second
	// bootSuffixSeparator precedes the random suffix that tells the boot IDs of two copies of one kernel apart.
	bootSuffixSeparator = "+"
)

// ErrFenced ends Serve when the role has started and the cores refuse this instance, or find it duplicated.
var ErrFenced = errors.New("another instance holds the node's epoch")

// claimant takes and keeps the instance epoch of a store, gateway or agent.
type claimant struct {
	pb.UnimplementedInstanceReporterServer
	runtime  *Runtime
	client   pb.InstancesClient
	instance *pb.Instance
	// claim and the next three fields belong to runClaims.
	claim            *pb.ClaimEpochRequest
	hasLoggedRefusal bool
	// isAnswered is set from the response to claim until the next claim is sent.
	isAnswered bool
	// isTracked is set if the last answered claim was made with the present epoch, so that its core has recorded it.
	isTracked bool
	// startsRoleFirst is set if the role starts without waiting for an epoch. It is constant.
	startsRoleFirst bool
	stopNode        context.CancelCauseFunc

	epoch atomic.Uint64
	// granted is closed once epoch is not 0.
	granted     chan struct{}
	markGranted func()
}

// newClaimant makes the calls of r.Core wait for the epoch, which it claims through core.
func (r *Runtime) newClaimant(core *coreclient.Connection, stopNode context.CancelCauseFunc) *claimant {
	c := &claimant{
		runtime: r, client: pb.NewInstancesClient(core), instance: r.describeInstance(), stopNode: stopNode,
		granted: make(chan struct{}),
	}
	c.markGranted = sync.OnceFunc(func() { close(c.granted) })
	// Without the file, the claim is that of an old image.
	previous := &pb.ClaimEpochRequest{}
	if data, err := r.State.Read(claimFile); err != nil || proto.Unmarshal(data, previous) != nil {
		previous.Reset()
	}
	if strings.HasPrefix(previous.Instance.GetBootId(), c.instance.BootId+bootSuffixSeparator) {
		c.instance.BootId = previous.Instance.BootId
	}
	c.claim = &pb.ClaimEpochRequest{
		Instance: c.instance, PreviousEpoch: previous.PreviousEpoch,
		SequenceNumber: 1, Nonce: newNonce(), DuplicatedInstanceId: previous.DuplicatedInstanceId,
		// Machines that share a home directory also share an agent's state.
		IsFenced: previous.IsFenced && principal.IsSameInstallation(previous.Instance, c.instance),
	}
	// A gateway renews certificates without any core, and a probe of the holder's address needs an answer.
	c.startsRoleFirst = !c.isEpochRequired() || r.Principal.Role.IsSiteNode() && !c.claim.IsFenced
	r.Core.RequireEpoch(c.waitForEpoch)
	pb.RegisterInstanceReporterServer(r.Server, c)
	return c
}

// describeInstance leaves out what the system does not provide.
func (r *Runtime) describeInstance() *pb.Instance {
	host, _ := os.Hostname()
	configPath, _ := filepath.Abs(r.Config.Path)
	machineID, _ := os.ReadFile("/etc/machine-id")
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	machineDigest := sha256.Sum256(append([]byte("fedstore machine "), machineID...)) // The ID is confidential.
	return &pb.Instance{
		Id: fmt.Sprintf("%s%x", rand.Text(), newNonce()), Address: r.Config.AdvertiseAddress,
		Host: strings.ToValidUTF8(host, "?"), ConfigPath: strings.ToValidUTF8(configPath, "?"),
		MachineId: fmt.Sprintf("%x", machineDigest[:8]), BootId: strings.TrimSpace(string(bootID)),
	}
}

// newNonce includes the time, because the copies of a virtual machine can share the state of its random generator.
func newNonce() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // never fails
	return binary.LittleEndian.Uint64(random[:]) ^ uint64(time.Now().UnixNano())
}

// GetInstance implements pb.InstanceReporterServer.
func (c *claimant) GetInstance(ctx context.Context, _ *pb.Empty) (*pb.Instance, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return nil, err
	}
	return c.instance, nil
}

func (c *claimant) isEpochRequired() bool {
	return version.Decode(c.runtime.Trust.GetRegistry().GetFederationVersion()) >= version.V2
}

// waitForEpoch returns 0 while the federation's version has no epochs.
func (c *claimant) waitForEpoch(ctx context.Context) (uint64, error) {
	if epoch := c.epoch.Load(); epoch != 0 || !c.isEpochRequired() {
		return epoch, nil
	}
	if err := c.runtime.Dialer.VerifyNotLost(); err != nil {
		return 0, err
	}
	select {
	case <-c.granted:
		return c.epoch.Load(), nil
	case <-ctx.Done():
		return 0, errcode.New(errcode.Unavailable, "no core has given %s an instance epoch: %w",
			c.runtime.Principal, ctx.Err())
	}
}

// waitUntilRoleMayStart reports false if ctx ends first.
func (c *claimant) waitUntilRoleMayStart(ctx context.Context) bool {
	if c.startsRoleFirst {
		return true
	}
	select {
	case <-c.granted:
		return true
	case <-ctx.Done():
		return false
	}
}

// runClaims claims the epoch until ctx ends. The holder's claim changes nothing.
func (c *claimant) runClaims(ctx context.Context) {
	for wasFailing := false; ctx.Err() == nil; {
		registryChanged := c.runtime.Trust.GetChangeSignal()
		if c.isEpochRequired() {
			err := c.claimEpoch(ctx)
			if err != nil && !wasFailing && ctx.Err() == nil {
				c.runtime.Logger.Warn("claiming the instance epoch failed; retrying", "error", err)
			}
			wasFailing = err != nil
		}
		if c.epoch.Load() != 0 {
			registryChanged = nil
		}
		requests := c.runtime.ClaimRequests
		if wasFailing {
			requests = nil // The repeated claim may precede the request.
		}
		select {
		case <-ctx.Done():
		case <-requests:
		case <-registryChanged:
		case <-time.After(claimInterval):
		}
	}
}

func (c *claimant) claimEpoch(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	if c.isAnswered {
		// A nonce that was chosen before the pause would also be in a snapshot of the machine from that pause.
		c.claim.SequenceNumber, c.claim.Nonce, c.isAnswered = c.claim.SequenceNumber+1, newNonce(), false
	}
	c.claim.IsWaiting = c.claim.IsFenced && c.epoch.Load() == 0
	response, err := c.client.ClaimEpoch(ctx, c.claim)
	if err != nil {
		return err
	}
	if response.IsDuplicated {
		return c.handleDuplication()
	}
	if response.FollowsGap && c.isTracked {
		select {
		case c.runtime.ClaimGaps <- struct{}{}:
		default:
		}
	}
	c.isAnswered, c.isTracked = true, response.Epoch == c.epoch.Load()
	if response.Epoch == 0 {
		return c.handleRefusal(response)
	}
	if c.epoch.Swap(response.Epoch) == response.Epoch {
		return nil
	}
	c.markGranted()
	c.runtime.Logger.Info("took an instance epoch", "epoch", response.Epoch, "copy", principal.GetCopyID(c.instance))
	c.claim.PreviousEpoch, c.claim.IsFenced, c.hasLoggedRefusal = response.Epoch, false, false
	c.claim.DuplicatedInstanceId = ""
	err = c.saveClaim()
	// If this process loses the epoch, it must not take it back by itself.
	c.claim.IsFenced = true
	return err
}

// handleDuplication ends an instance whose memory was copied. Each copy then claims as a new instance of
// another boot, like a clone that was started from the disks, so only one gets the next epoch.
func (c *claimant) handleDuplication() error {
	defer c.stopNode(ErrFenced)
	c.runtime.Logger.Error("this process was cloned or reverted with its memory; the node starts again")
	c.claim.Instance = proto.CloneOf(c.instance) // GetInstance may be reading it.
	bootID, _, _ := strings.Cut(c.instance.BootId, bootSuffixSeparator)
	c.claim.Instance.BootId = fmt.Sprintf("%s%s%x", bootID, bootSuffixSeparator, newNonce())
	c.claim.DuplicatedInstanceId = c.instance.Id
	c.claim.IsFenced = c.claim.IsFenced && c.epoch.Load() == 0 // Only a refusal counts.
	return c.saveClaim()
}

// handleRefusal records that this is a second copy of the node, and stops the role if it has started.
func (c *claimant) handleRefusal(response *pb.ClaimEpochResponse) error {
	if c.startsRoleFirst || c.epoch.Load() != 0 {
		defer c.stopNode(ErrFenced)
	}
	if c.hasLoggedRefusal {
		return nil
	}
	c.hasLoggedRefusal = true
	c.runtime.Logger.Error("this instance is refused, and waits", "cause", response.Refusal)
	// A second agent on the holder's own state directories is no copy, and may follow it. The port of a
	// store or gateway rules that case out.
	holder := response.Holder
	sharesState := principal.GetCopyID(holder) == principal.GetCopyID(c.instance)
	if holder == nil || sharesState && c.runtime.Principal.Role == principal.RoleAgent {
		return nil
	}
	c.claim.IsFenced = true
	return c.saveClaim()
}

func (c *claimant) saveClaim() error {
	data, err := proto.Marshal(c.claim)
	if err != nil {
		return err
	}
	return c.runtime.State.Write(claimFile, data)
}
