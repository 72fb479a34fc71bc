package regions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

func TestConflictingRenameIsNotRecordedBeneathItsPath(t *testing.T) {
	rules := &ruleSet{subtreesByRegion: map[string]map[string]scan.Scope{
		"north": {"n/a": scan.ScopeSubtree}, "south": {"s/a": scan.ScopeSubtree},
	}}
	record := &pb.AgentRuleInodes{}
	loadHistory := func() *inodeHistory {
		return newInodeHistory(record, rules, func(inner, outer string) bool { return inner == outer })
	}
	newObservation := func(directory string, fileInode uint64) observedInodes {
		observed := observedInodes{"n": nil, "n/a": nil, "s": nil, "s/a": nil}
		observed[directory] = &inodeEntry{Path: []byte(directory), Inode: 1, Type: pb.EntryType_ENTRY_TYPE_DIRECTORY}
		observed[directory+"/a"] = &inodeEntry{Path: []byte(directory + "/a"), Inode: fileInode}
		return observed
	}
	loadHistory().addObservations(newObservation("n", 2))
	require.Equal(t, []renamedRule{{"n/a", "s/a", "north"}}, loadHistory().listRenamedRules("s", 1, newObservation("s", 3)))

	loadHistory().addObservations(newObservation("s", 3))
	require.Empty(t, loadHistory().listRenamedRules("n", 1, newObservation("n", 3)))
	require.Empty(t, loadHistory().listRenamedRules("n/a", 3, newObservation("n", 3)))
}
