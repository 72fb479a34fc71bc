package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/core/backup"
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
	// timeNanos is the time of the next entries.
	timeNanos int64
}

// newAccessLog returns a log in which ada@a has added the collection draft to the project study.
func newAccessLog(t *testing.T) *accessLog {
	l := &accessLog{t, kv.NewMemory(), 1000, 0}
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
	return &accessLog{l.t, l.state.Clone(), l.index, l.timeNanos}
}

func (l *accessLog) applyCommand(name string, command *pb.SharingCommand) *pb.SharingResult {
	l.index, command.User, command.Name = l.index+1, "ada@a", name
	encoded, err := sharing.Apply(l.state, kv.LogEntry{Index: l.index, TimeNanos: l.timeNanos, Version: version.V3}, command)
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

func (l *accessLog) removePath(path string) {
	removal := &pb.ProjectRemoval{Paths: []*pb.ProjectPath{{Collection: "draft", Path: []byte(path)}}}
	l.applyCommand("study", &pb.SharingCommand{Command: &pb.SharingCommand_RemoveItems{RemoveItems: removal}})
}

func (l *accessLog) getDirectory() *pb.Directory {
	directory, err := membership.GetDirectory(l.state)
	require.NoError(l.t, err)
	return directory
}

// newWitness returns a replica of l, which is a running one if resetPath is empty.
func (l *accessLog) newWitness(term uint64, resetPath string) *witness {
	extracts := [2]*backup.Extract{{Memory: l.state, Index: l.index, Term: term}, {}}
	return &witness{site: "a", directory: l.getDirectory(), replica: &replica{resetPath: resetPath, extracts: extracts}}
}

// newRestoration returns a restoration at a core whose newest directory is that of l.
func (l *accessLog) newRestoration(witnesses ...*witness) *restoration {
	discountSupersededEntries(witnesses)
	runtime := &node.Runtime{Config: &config.Node{Site: "a"}, Trust: identity.NewTrust(l.getDirectory())}
	options := restoreOptions{allowsDataLoss: true, allowsUnknownRestrictions: true}
	return &restoration{core: stoppedCore{Runtime: runtime}, options: options, witnesses: witnesses}
}

// restoreLog returns the history that r starts at firstIndex from l, whose last entry has term 2.
func (l *accessLog) restoreLog(r *restoration, firstIndex uint64) *accessLog {
	restored := &accessLog{l.t, l.state.Clone(), firstIndex, 0}
	r.setBackupIndex(raftgroup.Access, &pb.RaftAppliedState{Index: l.index, Term: 2})
	require.NoError(l.t, r.adaptAccess(restored.state, kv.LogEntry{Index: firstIndex, Version: version.V3}))
	return restored
}
