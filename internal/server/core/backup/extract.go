package backup

import (
	"bytes"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/durability"
)

const extractChunkBytes = 512 << 10

// ExtractedGroups are the groups of which an Extract has a part.
var ExtractedGroups = [...]raftgroup.ID{raftgroup.Access, raftgroup.Durability}

// Indexes has a log index for each of ExtractedGroups.
type Indexes [len(ExtractedGroups)]uint64

// Extract is the part of a replica from which a restore takes later restrictions: the access group, and the
// region rules of the durability group.
type Extract struct {
	Indexes Indexes
	States  [len(ExtractedGroups)]*kv.Memory
}

// NewExtract returns an extract without keys.
func NewExtract() *Extract {
	return &Extract{States: [...]*kv.Memory{kv.NewMemory(), kv.NewMemory()}}
}

// AddChunk adds a chunk of SendExtract.
func (e *Extract) AddChunk(chunk *pb.ReplicaExtractChunk) error {
	group := chunk.GetPosition().GetGroup()
	if int(group) >= len(e.States) || len(chunk.Keys) != len(chunk.Values) {
		return errcode.New(errcode.Invalid, "an extract has group %d with %d keys and %d values",
			group, len(chunk.Keys), len(chunk.Values))
	}
	e.Indexes[group] = chunk.GetPosition().GetIndex()
	for i, key := range chunk.Keys {
		if err := e.States[group].Set(key, chunk.Values[i]); err != nil {
			return err
		}
	}
	return nil
}

// SendExtract calls send with the extracted part of state, which is at position.
func SendExtract(state kv.Reader, position *pb.Position, send func(*pb.ReplicaExtractChunk) error) error {
	var prefix []byte
	if position.Group == raftgroup.Durability {
		prefix = durability.GetRegionKeyPrefix()
	}
	chunk, sizeBytes := &pb.ReplicaExtractChunk{Position: position}, 0
	err := kv.ScanPrefix(state, prefix, func(key, value []byte) error {
		chunk.Keys, chunk.Values = append(chunk.Keys, bytes.Clone(key)), append(chunk.Values, bytes.Clone(value))
		sizeBytes += len(key) + len(value)
		if sizeBytes < extractChunkBytes {
			return nil
		}
		full := chunk
		chunk, sizeBytes = &pb.ReplicaExtractChunk{Position: position}, 0
		return send(full)
	})
	if err != nil {
		return err
	}
	return send(chunk)
}
