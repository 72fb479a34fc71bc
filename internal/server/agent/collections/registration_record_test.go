package collections

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
)

func TestRegistrationThatTheDisksRefusedIsRecordedLater(t *testing.T) {
	runtime := transporttest.NewFederation(t, site).NewServer(agentPrincipal).Runtime
	r := &Registry{Runtime: runtime}
	r.Lifetime, r.stop = context.WithCancel(t.Context())
	defer r.background.Wait()
	defer r.stop()
	getExcludes := func(registry *Registry) []string {
		record, err := registry.readRegistrations()
		require.NoError(t, err)
		return record.Registrations[collectionName].GetCollection().GetExcludes()
	}
	r.recordRegistrations(9, &pb.Collection{Name: "other"}, &pb.Collection{Name: collectionName, Excludes: []string{"removed"}})
	for _, directory := range runtime.Config.StateDirectories {
		require.NoError(t, os.Rename(directory, directory+".away"))
		require.NoError(t, os.WriteFile(directory, nil, 0o600))
	}
	expected, restarted := []string{"secret"}, &Registry{Runtime: runtime}
	r.recordRegistrations(9, &pb.Collection{Name: collectionName, Excludes: expected})
	require.Equal(t, expected, getExcludes(r))
	require.Empty(t, getExcludes(restarted))

	for _, directory := range runtime.Config.StateDirectories {
		require.NoError(t, os.Remove(directory))
		require.NoError(t, os.Rename(directory+".away", directory))
	}
	require.Eventually(t, func() bool { return slices.Equal(expected, getExcludes(restarted)) }, time.Minute, 10*time.Millisecond)
	record, err := restarted.readRegistrations()
	require.NoError(t, err)
	require.Contains(t, record.Registrations, "other")
}
