package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// accessLog is the state of the access group after the entry at index.
type accessLog struct {
	t     *testing.T
	state *kv.Memory
	index uint64
}

// newAccessLog returns a log in which ada@a has added the collection draft to the project study.
func newAccessLog(t *testing.T) *accessLog {
	l := &accessLog{t, kv.NewMemory(), 1000}
	members := membershiptest.NewBuilder(t, l.state)
	members.CreateFederation(1, &pb.Site{Name: "a", Regions: []string{"valley"}})
	for _, user := range []string{"ada", "bob", "eve"} {
		members.AddUser("a", user)
	}
	members.AddPublisher("a", "agent", "ada")
	stage := &pb.ProjectStage{Id: 1, CollectionIds: []uint64{l.publishCollection().Id}}
	l.createProject("study")
	l.applyCommand("study", &pb.SharingCommand{Command: &pb.SharingCommand_PublishStage{PublishStage: stage}})
	return l
}

func (l *accessLog) cloneLog() *accessLog {
	return &accessLog{l.t, l.state.Clone(), l.index}
}

func (l *accessLog) applyCommand(name string, command *pb.SharingCommand) *pb.SharingResult {
	l.index, command.User, command.Name = l.index+1, "ada@a", name
	encoded, err := sharing.Apply(l.state, kv.LogEntry{Index: l.index, Version: version.V4}, command)
	require.NoError(l.t, err)
	result := &pb.SharingResult{}
	require.NoError(l.t, proto.Unmarshal(encoded, result))
	return result
}

func (l *accessLog) publishCollection() *pb.Collection {
	options := &pb.CollectionOptions{AgentSite: "a", AgentName: "agent", Root: []byte("/draft")}
	command := &pb.SharingCommand{Command: &pb.SharingCommand_RegisterCollection{RegisterCollection: options}}
	return l.applyCommand("draft", command).Collection
}

func (l *accessLog) unpublishCollection() {
	l.applyCommand("draft", &pb.SharingCommand{Command: &pb.SharingCommand_UnpublishCollection{UnpublishCollection: &pb.Empty{}}})
}

func (l *accessLog) createProject(name string) {
	l.applyCommand(name, &pb.SharingCommand{Command: &pb.SharingCommand_CreateProject{CreateProject: &pb.Empty{}}})
}

func (l *accessLog) transferProject(owner string) {
	l.applyCommand("study", &pb.SharingCommand{Command: &pb.SharingCommand_TransferName{TransferName: owner}})
}

func (l *accessLog) getRegistry() *pb.SiteRegistry {
	registry, err := membership.GetRegistry(l.state)
	require.NoError(l.t, err)
	return registry
}

// restoreLog returns the history that a restore starts at firstIndex from l while the nodes follow continued, and the
// changes that it merges.
func (l *accessLog) restoreLog(continued *accessLog, firstIndex uint64) (*accessLog, []string) {
	registry := continued.getRegistry()
	runtime := &node.Runtime{Config: &config.Node{Site: "a"}, Trust: identity.NewTrust(registry)}
	r := &restoration{core: stoppedCore{Runtime: runtime}, reports: []*survivorReport{{registry: registry}}}
	restored := &accessLog{l.t, l.state.Clone(), firstIndex}
	groups := restoredGroups{{Reader: l.state, Applied: &pb.RaftAppliedState{Index: l.index}}}
	require.NoError(l.t, r.adaptAccess(restored.state, kv.LogEntry{Index: firstIndex, Version: version.V4}, groups))
	return restored, r.result.MergedChanges
}
