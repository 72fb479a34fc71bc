package federation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func TestCoreThatHasNotEndedItsRollbackIsNamedAsABlocker(t *testing.T) {
	sites := []*pb.Site{{Name: "connected"}, {Name: "cut"}}
	releases := []*pb.SiteRelease{{RollbackVersion: version.Supported}, {RollbackVersion: version.V2}}
	require.Equal(t, []string{"the core of cut has yet to reach every site"}, describeRollbacks(sites, releases, false))
	require.Equal(t, []string{"connected can no longer go back to its previous release"}, describeRollbacks(sites, releases, true))
}
