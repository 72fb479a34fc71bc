package config

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/identity"
)

func TestStateDirectoriesOfTwoFederationsAreLeftUnchanged(t *testing.T) {
	t.Parallel()
	node, federations := &Node{StateDirectories: []string{t.TempDir(), t.TempDir()}}, []string{"own", "foreign"}
	state := node.OpenState()
	for i, directory := range node.StateDirectories {
		require.NoError(t, identity.SaveDirectory(statedir.New(directory), &pb.Directory{FederationId: federations[i]}))
	}
	_, readErr := state.Read(statedir.PublicName)
	_, repairErr := state.Repair()
	_, sealErr := state.Seal(false)
	for _, err := range []error{readErr, repairErr, sealErr, state.Write(statedir.PublicName, nil)} {
		require.Equal(t, errcode.Conflict, errcode.Get(err))
	}
	for i, directory := range node.StateDirectories {
		require.Equal(t, federations[i], readFederationID(directory))
	}
}
