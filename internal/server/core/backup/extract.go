package backup

import (
	"bytes"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/index"
)

const extractChunkBytes = 512 << 10

// Indexes has the log indexes of the access group and the durability group.
type Indexes [2]uint64

// Extract is the part of one group's state that a restore reads from a surviving replica.
type Extract struct {
	*kv.Memory
	// Index and Term are those of the last entry.
	Index, Term uint64
}

// AddChunk adds a chunk of SendExtract.
func (e *Extract) AddChunk(chunk *pb.ReplicaExtractChunk) error {
	if len(chunk.Keys) != len(chunk.Values) {
		return errcode.New(errcode.Invalid, "an extract has %d keys and %d values", len(chunk.Keys), len(chunk.Values))
	}
	e.Index, e.Term = chunk.LogIndex, chunk.LogTerm
	for i, key := range chunk.Keys {
		if err := e.Set(key, chunk.Values[i]); err != nil {
			return err
		}
	}
	return nil
}

// SendExtract calls send with the requested part of state, whose last entry has logIndex and logTerm.
func SendExtract(
	state kv.Reader, logIndex, logTerm uint64, request *pb.ReplicaExtractRequest,
	send func(*pb.ReplicaExtractChunk) error,
) error {
	prefixes := [][]byte{index.GetItemKeyPrefix(request.ProjectId)}
	switch request.Group {
	case raftgroup.Access:
		prefixes = [][]byte{nil}
	case raftgroup.Durability:
		prefixes = contentstate.ListExtractedKeyPrefixes()
	}
	chunk, sizeBytes := &pb.ReplicaExtractChunk{LogIndex: logIndex, LogTerm: logTerm}, 0
	addPair := func(key, value []byte) error {
		chunk.Keys, chunk.Values = append(chunk.Keys, bytes.Clone(key)), append(chunk.Values, bytes.Clone(value))
		sizeBytes += len(key) + len(value)
		if sizeBytes < extractChunkBytes {
			return nil
		}
		full := chunk
		chunk, sizeBytes = &pb.ReplicaExtractChunk{LogIndex: logIndex, LogTerm: logTerm}, 0
		return send(full)
	}
	for _, prefix := range prefixes {
		if err := kv.ScanPrefix(state, prefix, addPair); err != nil {
			return err
		}
	}
	return send(chunk)
}
