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
		require.NoError(t, identity.SaveRegistry(statedir.New(directory), &pb.SiteRegistry{FederationId: federations[i]}))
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

func TestStateDirectoryOfAnotherSiteIsRefused(t *testing.T) {
	t.Parallel()
	node := &Node{Site: "own", StateDirectories: []string{t.TempDir(), t.TempDir()}}
	other := &Node{Site: "other", StateDirectories: node.StateDirectories[1:]}
	require.NoError(t, identity.SaveRegistry(node.OpenState(), &pb.SiteRegistry{FederationId: "id"}))
	require.NoError(t, other.RecordSite("id"))
	require.NoError(t, node.RecordSite("id"))

	_, err := node.OpenState().Repair()

	require.ErrorContains(t, err, `belongs to site "other"`)
	require.ErrorContains(t, node.CheckStateDirectory("id", node.StateDirectories[1]), `belongs to site "other"`)
	require.ErrorContains(t, node.CheckStateDirectory("foreign", node.StateDirectories[0]), "belongs to federation id")
	require.Equal(t, node.StateDirectories[:1], node.ListOwnStateDirectories("id"))
}
