// Package consensus replicates the metadata state machines with Raft.
package consensus

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/kv"
	"github.com/fedstore/fedstore/internal/pb"
)

// This file fixes the exported API with an unreplicated in-memory implementation, which the Raft
// implementation replaces.

// GroupID numbers a Raft group.
type GroupID = uint32

// The groups that precede the index shards.
const (
	AccessGroup     GroupID = 0
	DurabilityGroup GroupID = 1
)

// GetIndexGroup returns the group of an index shard.
func GetIndexGroup(shard uint32) GroupID { return 2 + shard }

// MaxCommandSize bounds one command, in bytes.
const MaxCommandSize = 16 << 20

// Config describes one replica.
type Config struct {
	Site        string
	SiteID      uint32
	Directories []string
	Machines    []kv.ApplyFunc
	Dialer      any
	Logger      *slog.Logger
}

// Proposal is a command for one group.
type Proposal struct {
	Group     GroupID
	RequestID []byte
	Command   []byte
}

// Result is the outcome of an applied command.
type Result struct {
	Index uint64
	Value []byte
}

// GroupStatus describes a group as this replica knows it.
type GroupStatus struct {
	Leader                          string
	Voters, Learners                []string
	Term, CommitIndex, AppliedIndex uint64
}

// PeerStatus describes the link to another site's core.
type PeerStatus struct {
	LastHeard time.Time
	RoundTrip time.Duration
}

// Future is the pending result of a proposal.
type Future struct {
	result Result
	err    error
}

// Wait returns the result.
func (f *Future) Wait(context.Context) (Result, error) { return f.result, f.err }

// View is a point-in-time reader.
type View struct {
	kv.Reader
	AppliedIndex uint64
}

// Close releases the view.
func (v *View) Close() {}

// Node is one replica of every group.
type Node struct {
	config  Config
	mutex   sync.Mutex
	states  []*kv.Memory
	applied []uint64
	results map[string]*Future
}

var bootstrapCommands sync.Map

// Bootstrap creates a federation whose only voter is config.Site.
func Bootstrap(config Config, accessCommands [][]byte) error {
	bootstrapCommands.Store(config.Directories[0], accessCommands)
	return nil
}

// Open opens the replica.
func Open(config Config) (*Node, error) {
	n := &Node{config: config, applied: make([]uint64, len(config.Machines)), results: map[string]*Future{}}
	for range config.Machines {
		n.states = append(n.states, kv.NewMemory())
	}
	if commands, found := bootstrapCommands.Load(config.Directories[0]); found {
		for _, command := range commands.([][]byte) {
			if _, err := n.Propose(context.Background(), Proposal{Command: command}); err != nil {
				return nil, err
			}
		}
	}
	return n, nil
}

func (n *Node) Register(grpc.ServiceRegistrar) {}
func (n *Node) Run(ctx context.Context) error  { <-ctx.Done(); return nil }
func (n *Node) Close() error                   { return nil }
func (n *Node) SetDirectory(*pb.Directory)     {}

func (n *Node) Propose(ctx context.Context, proposal Proposal) (Result, error) {
	return n.ProposeAsync(ctx, proposal).Wait(ctx)
}

func (n *Node) ProposeAsync(_ context.Context, proposal Proposal) *Future {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	key := string(rune(proposal.Group)) + string(proposal.RequestID)
	if future := n.results[key]; future != nil {
		return future
	}
	n.applied[proposal.Group]++
	index := n.applied[proposal.Group]
	value, err := n.config.Machines[proposal.Group](n.states[proposal.Group], kv.LogEntry{Index: index, TimeNanos: time.Now().UnixNano(), Command: proposal.Command})
	future := &Future{Result{index, value}, err}
	if len(proposal.RequestID) > 0 {
		n.results[key] = future
	}
	return future
}

func (n *Node) GetReadIndex(_ context.Context, group GroupID) (uint64, error) {
	return n.GetAppliedIndex(group), nil
}

func (n *Node) WaitApplied(ctx context.Context, group GroupID, index uint64) error {
	for n.GetAppliedIndex(group) < index && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return ctx.Err()
}

func (n *Node) WaitLinearizable(context.Context, ...GroupID) error { return nil }

type liveReader struct {
	node  *Node
	group GroupID
}

func (r liveReader) Get(key []byte) ([]byte, bool, error) { return r.node.OpenView(r.group).Get(key) }
func (r liveReader) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	return r.node.OpenView(r.group).NewIterator(lower, upper)
}

func (n *Node) GetReader(group GroupID) kv.Reader { return liveReader{n, group} }

func (n *Node) OpenView(group GroupID) *View {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return &View{n.states[group].Clone(), n.applied[group]}
}

func (n *Node) GetAppliedIndex(group GroupID) uint64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.applied[group]
}

func (n *Node) GetGroupCount() int                 { return len(n.states) }
func (n *Node) GetStaleness(GroupID) time.Duration { return 0 }
func (n *Node) IsLeader(GroupID) bool              { return true }
func (n *Node) GetPeers() map[string]PeerStatus    { return nil }

func (n *Node) GetStatus(group GroupID) GroupStatus {
	index := n.GetAppliedIndex(group)
	return GroupStatus{Leader: n.config.Site, Voters: []string{n.config.Site}, Term: 1, CommitIndex: index, AppliedIndex: index}
}
