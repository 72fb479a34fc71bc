package logcommand_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/logcommand"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func wrapMembership(command *pb.MembershipCommand) *pb.AccessCommand {
	return &pb.AccessCommand{Command: &pb.AccessCommand_Membership{Membership: command}}
}

func wrapFounder(site *pb.Site) *pb.AccessCommand {
	founding := &pb.SiteRegistry{Sites: []*pb.Site{{}, site}}
	return wrapMembership(&pb.MembershipCommand{Command: &pb.MembershipCommand_CreateFederation{CreateFederation: founding}})
}

func makeUnknownCommands() map[string]*pb.AccessCommand {
	unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	unknownKind, site := &pb.AccessCommand{}, &pb.Site{}
	unknownKind.ProtoReflect().SetUnknown(unknownField)
	site.ProtoReflect().SetUnknown(unknownField)
	return map[string]*pb.AccessCommand{
		"kind": unknownKind, "nested field": wrapFounder(site), "enum value": wrapFounder(&pb.Site{State: 99}),
	}
}

func TestUnknownCommandsAreNeverProposedAndStopAReplica(t *testing.T) {
	for name, command := range makeUnknownCommands() {
		_, err := logcommand.Encode(command, 2)
		require.Equal(t, errcode.Unavailable, errcode.Get(err), name)

		encoded, err := proto.Marshal(command)
		require.NoError(t, err)
		err = logcommand.Decode(kv.LogEntry{Version: 2, Command: encoded}, &pb.AccessCommand{})
		require.ErrorContains(t, err, "upgrade", name)
		require.NotErrorAs(t, err, new(*errcode.Error), "a rejection of an unknown %s would fork the replicas", name)
		require.NoError(t, logcommand.Decode(kv.LogEntry{Version: 1, Command: encoded}, &pb.AccessCommand{}), name)
	}
}

func TestLaterFieldIsUnknownBeforeItsVersion(t *testing.T) {
	command := wrapMembership(&pb.MembershipCommand{ActorSite: "site01", DeclaredVersion: 2})
	_, err := logcommand.Encode(command, 1)
	require.ErrorContains(t, err, "declared_version")
	require.Equal(t, 4, errcode.GetExitCode(err))
	encoded, err := logcommand.Encode(command, 2)
	require.NoError(t, err)

	for entryVersion, expected := range map[uint32]uint32{1: 0, 2: 2} {
		decoded := &pb.AccessCommand{}
		require.NoError(t, logcommand.Decode(kv.LogEntry{Version: entryVersion, Command: encoded}, decoded))
		require.Equal(t, expected, decoded.GetMembership().GetDeclaredVersion())
		stored, err := proto.Marshal(decoded)
		require.NoError(t, err)
		require.Equal(t, encoded, stored)
	}
}

// What one replica accepts at version 2, a proposer may send, and the reverse.
func FuzzDecodeAgreesWithEncode(f *testing.F) {
	for _, command := range makeUnknownCommands() {
		encoded, _ := proto.Marshal(command)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_ = logcommand.Decode(kv.LogEntry{Version: 1, Command: encoded}, &pb.AccessCommand{})
		command := &pb.AccessCommand{}
		decodeErr := logcommand.Decode(kv.LogEntry{Version: 2, Command: encoded}, command)
		if proto.Unmarshal(encoded, command) == nil {
			_, encodeErr := logcommand.Encode(command, 2)
			require.Equal(t, decodeErr == nil, encodeErr == nil)
		}
	})
}
