package store

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/dev/disktest"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

func TestVerificationFindsDamageBeneathThePageCache(t *testing.T) {
	image := disktest.MountImage(t)
	t.Setenv("GOTMPDIR", image.Directory)
	t.Setenv("TMPDIR", image.Directory)
	f := &maintenanceFixture{
		fixture: startFixture(t, func(s *server) func(context.Context) error { return s.runWithoutMaintenance }),
	}
	f.files.evictsPages.Store(true)
	f.core.Update(func(state *storetest.State) { state.ListsStoreGroups = true })
	stripe := f.commitStripe(threeRowSize, false)
	path := f.getFragmentPath(stripe, 0)
	expected := disktest.ReadFromDisk(t, path)

	image.DamageCachedBlock(t, path, 25)
	require.NoError(t, f.scrubDisks())
	require.True(t, bytes.Equal(expected, disktest.ReadFromDisk(t, path)), "the scrub left the damage")

	image.DamageCachedBlock(t, path, 25)
	location, err := fragment.NewLocation(stripe, 0, stripe.Groups[0])
	require.NoError(t, err)
	requireCode(t, errcode.Corrupt, f.server.checker.newCheckReader(nil).checkFragments(t.Context(), location)[0])

	reserved, stream := f.reserveAndUpload(threeRowSize)
	path = f.getFragmentPath(reserved, 0)
	expected = disktest.ReadFromDisk(t, path)
	image.DamageCachedBlock(t, path, 25)
	_, err = f.uploadGroup(reserved, 0, stream)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, disktest.ReadFromDisk(t, path)), "a repeated upload acknowledged the damage")
}
