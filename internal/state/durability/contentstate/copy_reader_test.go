package contentstate

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// setRandomScalars follows the descriptor, so that it also sets a field that IsKept reads in a later release.
func setRandomScalars(random *rand.Rand, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		if field.IsList() || random.IntN(2) == 0 {
			continue
		}
		switch message.Get(field).Interface().(type) {
		case bool:
			message.Set(field, protoreflect.ValueOf(true))
		case int64:
			message.Set(field, protoreflect.ValueOf(random.Int64()))
		case uint64:
			message.Set(field, protoreflect.ValueOf(random.Uint64N(300)))
		}
	}
}

func TestPeekedStatusEqualsThatOfTheDecodedCopy(t *testing.T) {
	random, state := rand.New(rand.NewPCG(1, 2)), &pb.SnapshotState{LastStageId: 150}
	peekStatus := func(value []byte) (*pb.DurableCopy, error) {
		memory := kv.NewMemory()
		require.NoError(t, memory.Set(keyspace.EncodeCopyKey(1, []byte("a"), bytes.Repeat([]byte{1}, keyspace.HashSize)), value))
		cursor, err := NewCopyCursor(memory, 1)
		require.NoError(t, err)
		defer cursor.Close()
		require.True(t, cursor.Seek(nil))
		return cursor.PeekCopyStatus()
	}
	describeStatus := func(durableCopy *pb.DurableCopy) []any {
		return []any{durableCopy.File.Size, durableCopy.IsArchived, IsReferenced(state, durableCopy), IsKept(state, durableCopy)}
	}
	for range 2000 {
		expected := &pb.DurableCopy{File: &pb.FileVersion{}, Region: "valley", Extents: []*pb.Extent{{}}}
		setRandomScalars(random, expected.ProtoReflect())
		setRandomScalars(random, expected.File.ProtoReflect())
		value, err := proto.Marshal(expected)
		require.NoError(t, err)
		actual, err := peekStatus(value)
		require.NoError(t, err)
		require.Equal(t, describeStatus(expected), describeStatus(actual), "%v", expected)
		_, err = peekStatus(value[:len(value)-1])
		require.Error(t, err, "the value is truncated")
	}
}
