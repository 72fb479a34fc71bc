package sharing

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func (f *fixture) getRegistry() *pb.SiteRegistry {
	registry, err := membership.GetRegistry(f.state)
	require.NoError(f.t, err)
	return registry
}

func TestSealedWithdrawalsAreBoundedAndOnlyOfVersion3(t *testing.T) {
	f := newFixture(t)
	f.entry.Version = version.V3
	f.requireCode(errcode.OK, owner, "study", newTransfer(manager))
	f.requireCode(errcode.OK, manager, "study", newRemoval("data", "by-project-owner"))
	f.entry.Version = version.V2
	f.requireCode(errcode.OK, owner, "study", newRemoval("data", "under-version-2"))
	require.Empty(t, f.getRegistry().SealedWithdrawals)

	f.entry.Version = version.V3
	for range 100 {
		f.requireCode(errcode.OK, owner, "study", newRemoval("data", strings.Repeat("directory/", 100)+"file"))
	}
	require.Less(t, proto.Size(f.getRegistry()), 70<<10)
	newest := f.getRegistry().SealedWithdrawals[0]
	require.Equal(t, f.entry.Index, newest.LogIndex)
	f.entry.Version = version.V4
	f.requireCode(errcode.OK, owner, "study", newRemoval("data", "under-version-4"))
	require.Equal(t, newest.LogIndex, f.getRegistry().Version)
}
