package researcher

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
)

func TestExpiryBeyondTheStoredRangeIsRefused(t *testing.T) {
	var grant client.Grant
	require.NoError(t, grantExpiry{&grant}.Set("30d"))
	require.WithinDuration(t, time.Now().Add(30*24*time.Hour), grant.Expiry, time.Hour)
	require.ErrorContains(t, grantExpiry{&grant}.Set("250y"), "out of range")
}

func TestFailedListingOfTagsIsReported(t *testing.T) {
	federation := transporttest.NewFederation(t, "site01") // No core runs.
	profile := federation.NewProfile(principal.Principal{Site: "site01", Role: principal.RoleUser, Name: "alice"})
	user := client.NewFromProfile(profile, client.Options{Timeout: 100 * time.Millisecond})
	var stderr strings.Builder
	require.Empty(t, commands{&command.Environment{Stderr: &stderr}}.listOtherTags(t.Context(), user, "study", "v1"))
	require.Contains(t, stderr.String(), "may still serve the files")
}
