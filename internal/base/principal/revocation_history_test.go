package principal

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestRevocationCoversTheGenerationsOfAnUndoneRestore(t *testing.T) {
	const restoreIndex = 1 << 41
	site := &pb.Site{Revocations: []*pb.CredentialRevocation{{Role: string(RoleUser), Name: "alice", MinGeneration: 50}}}
	verifyGeneration := func(generation, registryVersion uint64) error {
		user := Principal{Role: RoleUser, Name: "alice", Generation: generation}
		return VerifyNotRevoked(site, ClearUndoneGeneration(user, &pb.SiteRegistry{Version: registryVersion}))
	}
	require.Error(t, verifyGeneration(restoreIndex, 50))
	require.NoError(t, verifyGeneration(60, 50))
	require.NoError(t, verifyGeneration(restoreIndex+1, restoreIndex))
	require.NoError(t, verifyGeneration(math.MaxUint64, 50))
}

func TestLaterRestoreKeepsUndoneGenerationsCleared(t *testing.T) {
	const restoreIndex = 1 << 41
	registry := &pb.SiteRegistry{
		Version: restoreIndex, SkippedIndexes: []*pb.SkippedIndexes{{KnownIndex: 50, RestoreIndex: restoreIndex}},
	}
	for generation, expected := range map[uint64]uint64{
		60: 60, restoreIndex - 1<<35: 0, restoreIndex: restoreIndex, restoreIndex + 1<<35: 0,
	} {
		require.Equal(t, expected, ClearUndoneGeneration(Principal{Generation: generation}, registry).Generation)
	}
}

// The undone history has used the same indexes as the current one.
func TestCredentialsAreValidOnlyInTheRestoredPartOfTheirHistory(t *testing.T) {
	const parentIndex, currentIndex = 1 << 41, 1 << 42
	var original HistoryID
	parent, current, undone := NewHistoryID(), NewHistoryID(), NewHistoryID()
	registry := &pb.SiteRegistry{Version: currentIndex, History: &pb.History{
		Id: current.Encode(), FirstIndex: currentIndex, Ancestors: []*pb.AncestorHistory{
			{RestoredIndex: 50}, {Id: parent.Encode(), FirstIndex: parentIndex, RestoredIndex: parentIndex + 50},
		},
	}}
	for credentials, isValid := range map[Principal]bool{
		{History: original}:                                  true,
		{History: original, Generation: 50}:                  true,
		{History: original, Generation: 51}:                  false,
		{History: parent, Generation: parentIndex + 50}:      true,
		{History: parent, Generation: parentIndex + 51}:      false,
		{History: parent, Generation: currentIndex + 1}:      false,
		{History: current, Generation: currentIndex + 1}:     true,
		{History: undone, Generation: currentIndex + 1}:      false,
		{History: undone, Generation: currentIndex + 1<<29}:  false,
		{History: undone, Generation: parentIndex + 1}:       false,
		{History: original, Generation: AuthorityGeneration}: true,

		// As an agent of federation version 3 reports its readers.
		{Generation: parentIndex + 50}:     true,
		{Generation: parentIndex + 51}:     false,
		{Generation: currentIndex + 1}:     true,
		{Generation: currentIndex + 1<<35}: false,
	} {
		require.Equal(t, isValid, VerifyCredentials(registry, nil, credentials) == nil, "%#v", credentials)
	}
	require.Error(t, VerifyHistory(&pb.SiteRegistry{Version: 50}, Principal{History: undone, Generation: parentIndex}))
}
