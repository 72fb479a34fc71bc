package protocol_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// hashedReplica stores the key of each command, and rejects the command "!".
type hashedReplica struct {
	t      *testing.T
	spaces protocol.Spaces
	state  *pb.RaftAppliedState
}

func newHashedReplica(t *testing.T) *hashedReplica {
	return &hashedReplica{t: t, spaces: protocol.Spaces{Machine: kv.NewMemory(), Requests: kv.NewMemory()}}
}

func storeKey(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
	if string(entry.Command) == "!" {
		return nil, errcode.New(errcode.Conflict, "rejected")
	}
	return nil, tx.Set(entry.Command, fmt.Append(nil, entry.Version))
}

// tryEntry uses a new applier, so that nothing survives an entry but the stored state.
func (r *hashedReplica) tryEntry(prefix []byte, command *pb.RaftCommand) error {
	command.Sequence = r.state.GetIndex() + 1
	data, err := proto.MarshalOptions{}.MarshalAppend(prefix, command)
	require.NoError(r.t, err)
	state, _, err := protocol.NewApplier(storeKey, r.state).Apply(r.spaces, []*raftpb.Entry{{Index: &command.Sequence, Data: data}})
	if err == nil {
		r.state = state
	}
	return err
}

func (r *hashedReplica) applyCommand(command *pb.RaftCommand) {
	require.NoError(r.t, r.tryEntry(nil, command))
}

func (r *hashedReplica) tryActivation(version uint32, body string) error {
	return r.tryEntry([]byte{0}, &pb.RaftCommand{ActivatedVersion: version, Body: []byte(body)})
}

func TestOnlyAnAcceptedActivationEntryChangesTheVersion(t *testing.T) {
	r := newHashedReplica(t)
	r.applyCommand(&pb.RaftCommand{ActivatedVersion: 2, ContinuesDigest: true, Body: []byte("through an old leader")})
	require.NoError(t, r.tryActivation(2, "!"))
	require.True(t, proto.Equal(&pb.RaftAppliedState{Index: 2, Sessions: r.state.Sessions}, r.state), "version 1 has no new field: %v", r.state)
	value, _, err := r.spaces.Machine.Get([]byte("through an old leader"))
	require.NoError(t, err)
	require.Equal(t, "1", string(value))

	require.NoError(t, r.tryActivation(2, "key"))
	require.EqualValues(t, 2, protocol.GetVersion(r.state))
	expectedHash := r.state.GetRunningHash()
	require.NoError(t, r.tryActivation(2, "duplicate"))
	require.Equal(t, expectedHash, r.state.GetRunningHash())

	require.NoError(t, r.tryActivation(3, "next key"))
	require.EqualValues(t, 3, protocol.GetVersion(r.state))
	require.ErrorContains(t, r.tryActivation(version.Supported+1, ""), "upgrade")
	unknown := &pb.RaftCommand{Body: []byte("key")}
	unknown.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	require.ErrorContains(t, r.tryEntry(nil, unknown), "upgrade")
}

// Replicas with a state of several digest steps get the same writes between the steps.
func TestRunningHashCoversTheStateBeforeActivation(t *testing.T) {
	const keyCount, valueSize = 100, 100 << 10
	for seed := range uint64(20) {
		damagedKey := fmt.Appendf(nil, "%03d", rand.New(rand.NewPCG(seed, 0)).IntN(keyCount))
		var hashes []uint64
		for _, isDamaged := range []bool{false, false, true} {
			r, random := newHashedReplica(t), rand.New(rand.NewPCG(seed, 1))
			for i := range keyCount {
				require.NoError(t, r.spaces.Machine.Set(fmt.Appendf(nil, "%03d", i), make([]byte, valueSize)))
			}
			if isDamaged {
				require.NoError(t, r.spaces.Machine.Set(damagedKey, append(make([]byte, valueSize-1), 1)))
			}
			require.NoError(t, r.tryActivation(2, "key"))
			stepCount := 0
			for ; r.state.GetDigestEndIndex() == 0; stepCount++ {
				r.applyCommand(&pb.RaftCommand{Body: fmt.Appendf(nil, "%03d-new", random.IntN(keyCount))})
				r.applyCommand(&pb.RaftCommand{ContinuesDigest: true})
			}
			require.Equal(t, 4, stepCount)
			hashes = append(hashes, r.state.GetRunningHash())
		}
		require.Equal(t, hashes[0], hashes[1], "seed %d", seed)
		require.NotEqual(t, hashes[0], hashes[2], "seed %d", seed)
	}
}
