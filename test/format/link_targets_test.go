package format

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/index"
)

// createLinkTargetLog records a link without a target, the backfill of its target, and a late and a current deletion.
func createLinkTargetLog(t *testing.T, state *pb.RaftAppliedState) *recordedLog {
	log := &recordedLog{Source: "link-targets", Group: raftgroup.GetIndexID(0), InitialState: encodeMessage(state)}
	r := newReplica(t, log)
	applyCommand := func(command *pb.IndexCommand) {
		result := appendEntry(t, log, r, r.encodeNextEntry(probeCommand{Body: encodeMessage(command)})).result
		require.NoError(t, errcode.FromFailure(result.GetFailure()))
	}
	changeTargets := func(change *pb.IndexLinkTargets) {
		change.CollectionId = 1
		applyCommand(&pb.IndexCommand{Command: &pb.IndexCommand_ChangeLinkTargets{ChangeLinkTargets: change}})
	}
	hash := bytes.Repeat([]byte{1}, 32)
	link := &pb.FileVersion{Path: []byte("link"), Hash: hash, Size: 1, Type: pb.EntryType_ENTRY_TYPE_SYMLINK}
	packed, err := index.PackChanges(&pb.ChangeBatch{Files: []*pb.FileVersion{link}})
	require.NoError(t, err)
	applyCommand(&pb.IndexCommand{Command: &pb.IndexCommand_BeginEpoch{BeginEpoch: 1}})
	changes := &pb.IndexChanges{PublisherId: 1, Epoch: 1, Sequence: 1, CollectionId: 1, PackedChanges: packed}
	applyCommand(&pb.IndexCommand{Command: &pb.IndexCommand_ApplyChanges{ApplyChanges: changes}})
	external := &pb.LinkTarget{Hash: hash, Kind: pb.LinkTargetKind_LINK_TARGET_KIND_EXTERNAL}
	inferred := &pb.LinkTarget{Hash: hash, Text: []byte("file"), IsInferred: true}
	exact := &pb.LinkTarget{Hash: hash, Text: []byte("../former/file")}
	aliased := &pb.LinkTarget{Hash: hash, Text: exact.Text, RootAlias: []byte("/former")}
	for _, target := range []*pb.LinkTarget{external, inferred, external, exact, inferred, aliased, exact} {
		changeTargets(&pb.IndexLinkTargets{Targets: []*pb.LinkTarget{target}})
	}
	changeTargets(&pb.IndexLinkTargets{DeletedHashes: [][]byte{hash}, ReadIndex: r.state.GetIndex() - 1})
	changeTargets(&pb.IndexLinkTargets{DeletedHashes: [][]byte{hash}, ReadIndex: r.state.GetIndex()})
	return log
}
