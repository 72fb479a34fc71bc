package index

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestLateCommandNeitherDeletesNorWeakensALinkTarget(t *testing.T) {
	state, hash, logIndex := kv.NewMemory(), bytes.Repeat([]byte{1}, hashSize), uint64(0)
	requireText := func(expected string, change *pb.IndexLinkTargets) {
		t.Helper()
		logIndex++
		require.NoError(t, changeLinkTargets(state, kv.LogEntry{Index: logIndex}, change))
		actual, err := GetLinkTarget(state, 0, hash)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual.GetText()))
	}
	inferred := &pb.IndexLinkTargets{Targets: []*pb.LinkTarget{{Hash: hash, Text: []byte("inferred"), IsInferred: true}}}
	requireText("inferred", inferred)
	requireText("exact", &pb.IndexLinkTargets{Targets: []*pb.LinkTarget{{Hash: hash, Text: []byte("exact")}}})
	requireText("exact", inferred)
	requireText("exact", &pb.IndexLinkTargets{Targets: []*pb.LinkTarget{{Hash: hash, Kind: pb.LinkTargetKind_LINK_TARGET_KIND_EXTERNAL}}})
	requireText("exact", &pb.IndexLinkTargets{DeletedHashes: [][]byte{hash}, ReadIndex: 3})
	requireText("", &pb.IndexLinkTargets{DeletedHashes: [][]byte{hash}, ReadIndex: 4})

	malformed := &pb.IndexLinkTargets{Targets: []*pb.LinkTarget{{Hash: hash[1:]}}}
	require.Equal(t, errcode.Invalid, errcode.Get(changeLinkTargets(state, kv.LogEntry{}, malformed)))
}
