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
	verifyGeneration := func(generation, directoryVersion uint64) error {
		user := Principal{Role: RoleUser, Name: "alice", Generation: generation}
		return VerifyNotRevoked(site, ClearUndoneGeneration(user, &pb.Directory{Version: directoryVersion}))
	}
	require.Error(t, verifyGeneration(restoreIndex, 50))
	require.NoError(t, verifyGeneration(60, 50))
	require.NoError(t, verifyGeneration(restoreIndex+1, restoreIndex))
	require.NoError(t, verifyGeneration(math.MaxUint64, 50))
}

func TestLaterRestoreKeepsUndoneGenerationsCleared(t *testing.T) {
	const restoreIndex = 1 << 41
	directory := &pb.Directory{
		Version: restoreIndex, SkippedIndexes: []*pb.SkippedIndexes{{KnownIndex: 50, RestoreIndex: restoreIndex}},
	}
	for generation, expected := range map[uint64]uint64{
		60: 60, restoreIndex - 1<<35: 0, restoreIndex: restoreIndex, restoreIndex + 1<<35: 0,
	} {
		require.Equal(t, expected, ClearUndoneGeneration(Principal{Generation: generation}, directory).Generation)
	}
}

// An expected failure: see journal/restore_revives_credentials_of_undone_restore.md.
func TestRestoreThatIsUnawareOfAnUndoneOneMayReuseItsIndexes(t *testing.T) {
	const restoreIndex, undoneGeneration = 1 << 41, 1<<41 + 1<<29
	directory := &pb.Directory{
		Version: restoreIndex, SkippedIndexes: []*pb.SkippedIndexes{{KnownIndex: 50, RestoreIndex: restoreIndex}},
	}
	actual := ClearUndoneGeneration(Principal{Generation: undoneGeneration}, directory).Generation
	require.NotZero(t, actual, "the expected failure is absent; update the known issues")
	t.Skip("expected failure: a generation of an undone restore is valid if the next restore begins just below it")
}
