package setup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/profile"
)

func issueTestCredentials(t *testing.T, role principal.Role) *identity.Credentials {
	authority, err := identity.NewAuthority("site01")
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials(principal.Principal{Site: "site01", Role: role, Name: "name"}, time.Hour)
	require.NoError(t, err)
	return credentials
}

func TestReplacedProfileKeepsPositionsOnlyInItsFederation(t *testing.T) {
	directory, credentials := t.TempDir(), issueTestCredentials(t, principal.RoleUser)
	createProfile := func(federationID string) {
		federation := &pb.SiteRegistry{FederationId: federationID}
		require.NoError(t, profile.Create(directory, profile.Settings{}, credentials, federation))
	}
	positionsPath := filepath.Join(directory, profile.PositionsDirectory)
	createProfile("pilot")
	require.NoError(t, os.Mkdir(positionsPath, 0o700))
	createProfile("pilot")
	require.DirExists(t, positionsPath)
	createProfile("production")
	require.NoDirExists(t, positionsPath)
}
