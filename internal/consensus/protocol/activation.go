package protocol

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// activationPrefix precedes the RaftCommand of an activation entry. No protobuf message starts with
// it, so a core of version.V1 stops at the entry. It would skip an unknown command, and fork.
var activationPrefix = []byte{0}

// GetVersion returns the federation version that is active in state, which may be nil.
func GetVersion(state *pb.RaftAppliedState) uint32 {
	return version.Decode(state.GetFederationVersion())
}

// ActivateRestoredState applies an activation of federationVersion at the index of state, which no replica has loaded
// yet, and returns the new state.
func ActivateRestoredState(
	machine kv.ApplyFunc, tx kv.Writer, state *pb.RaftAppliedState, federationVersion uint32, command []byte,
) (*pb.RaftAppliedState, error) {
	applier := NewApplier(machine, proto.CloneOf(state))
	result, err := applier.runMachine(tx, &pb.RaftCommand{ActivatedVersion: federationVersion, Body: command})
	if err := cmp.Or(err, errcode.FromFailure(result.GetFailure())); err != nil {
		return nil, fmt.Errorf("activate federation version %d: %w", federationVersion, err)
	}
	return applier.state, nil
}

func encodeCommand(command *pb.RaftCommand) []byte {
	var data []byte
	if command.GetActivatedVersion() != 0 {
		data = bytes.Clone(activationPrefix)
	}
	data, err := proto.MarshalOptions{}.MarshalAppend(data, command)
	if err != nil {
		panic(err) // the message has no field that can be invalid
	}
	return data
}

// decodeCommand fails for an entry that this build does not fully understand.
func decodeCommand(data []byte, activeVersion uint32) (*pb.RaftCommand, error) {
	data, isActivation := bytes.CutPrefix(data, activationPrefix)
	command := &pb.RaftCommand{}
	if err := proto.Unmarshal(data, command); err != nil {
		return nil, err
	}
	// A leader of version.V1 passes on these fields without knowing them, and ignores them.
	if !isActivation {
		command.ActivatedVersion = 0
	}
	if activeVersion < version.V2 {
		command.ContinuesDigest, command.CorrectsTime = false, false
	}
	if command.GetActivatedVersion() > version.Supported {
		return nil, fmt.Errorf("it activates federation version %d, and this release supports up to %d; upgrade it",
			command.GetActivatedVersion(), version.Supported)
	}
	if activeVersion >= version.V2 && len(command.ProtoReflect().GetUnknown()) > 0 {
		return nil, errors.New("it has a field that this release does not know; upgrade it")
	}
	return command, nil
}
