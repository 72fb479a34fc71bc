package durability_test

import (
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

// activateVersion replaces the driver of m by one of federationVersion.
func (m *snapshotModel) activateVersion(federationVersion uint32) {
	apply := func(command []byte) ([]byte, error) {
		m.logIndex, m.nowNanos = m.logIndex+1, m.nowNanos+1e9
		return durabilitytest.Apply(m.state, kv.LogEntry{
			Index: m.logIndex, TimeNanos: m.nowNanos, Version: federationVersion, Command: command, IsActivation: command == nil,
		})
	}
	_, err := apply(nil)
	require.NoError(m.t, err)
	driver := durabilitytest.NewDriver(m.state, apply)
	m.Driver, driver.Random = driver, m.Random
}

func TestUndoKeepsACopyWhosePinVersion2MayHaveCleared(t *testing.T) {
	for name, test := range map[string]struct {
		versionsBefore, versionsAfter []uint32
		isLate, isKept                bool
	}{
		"straight to 4":       {versionsAfter: []uint32{version.V4}, isKept: true},
		"through 3":           {versionsAfter: []uint32{version.V3, version.V4}, isKept: true},
		"after the retention": {versionsAfter: []uint32{version.V4}, isLate: true},
		"released under 3":    {versionsBefore: []uint32{version.V3}, versionsAfter: []uint32{version.V4}},
	} {
		m := newVersionedModel(t, 1, version.V2)
		activateVersions := func(federationVersions []uint32) {
			for _, federationVersion := range federationVersions {
				m.activateVersion(federationVersion)
				m.protectTree(modelTree{"b": int(federationVersion)})
			}
		}
		m.protectTree(modelTree{"a": 1})
		activateVersions(test.versionsBefore)
		m.releaseCopy("a", 1)
		m.protectTree(modelTree{"a": 1})
		activateVersions(test.versionsAfter)
		if test.isLate {
			m.nowNanos += int64(modelRetention)
		}
		m.undoRelease("a", 1)
		m.undoRelease("b", int(version.V4))
		require.Equal(t, test.isKept, m.getCopy("a", 1).KeepUntilNs == math.MaxInt64, name)
		require.Zero(t, m.getCopy("b", int(version.V4)).KeepUntilNs, "%s: a later copy", name)
	}
}

func TestBaseIsUncertainOnlyWithinTheReleasesOfVersion2(t *testing.T) {
	m := newVersionedModel(t, 1, version.V1)
	files := []*pb.FileVersion{newModelFile("a", 1), newModelFile("a.txt", 2), newModelFile("b", 3)}
	_, err := m.SaveFiles(files...)
	require.NoError(t, err)
	releasePath := func(path string, number int) {
		release := &pb.UpdateCopiesCommand{Action: pb.CopyAction_COPY_ACTION_RELEASE, BegunRelease: &pb.PathRelease{Path: []byte(path)}}
		require.NoError(t, m.updateCopy(path, number, release))
	}
	listUncertainPaths := func() (paths []string) {
		tree, err := contentstate.NewTreeReader(m.state, modelCollectionID)
		require.NoError(t, err)
		base, err := contentstate.NewBaseReader(m.state, tree, &pb.Snapshot{}, 0)
		require.NoError(t, err)
		for _, file := range files {
			isUncertain, err := base.IsUncertain(file)
			require.NoError(t, err)
			if isUncertain {
				paths = append(paths, string(file.Path))
			}
		}
		require.NoError(t, errors.Join(base.Close(), tree.Close()))
		return paths
	}
	m.activateVersion(version.V2)
	releasePath("a", 1)
	m.activateVersion(version.V3)
	require.Equal(t, []string{"a"}, listUncertainPaths())
	m.protectTree(modelTree{"c": 4})
	releasePath("b", 3)
	require.Equal(t, []string{"a"}, listUncertainPaths())
	m.activateVersion(version.V4)
	require.Equal(t, []string{"a"}, listUncertainPaths())
	for range 1024 {
		releasePath("b", 3)
	}
	require.Contains(t, listUncertainPaths(), "a", "its record has been dropped")
}
