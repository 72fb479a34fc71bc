package web

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/network/profile"
)

func TestArchiveListsNothingWithoutReservedMemory(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	guest := &Client{Profile: &profile.Profile{}, reservedMemory: newDownloadMemory(0)} // A listing would dereference its nil Client.
	for _, method := range []string{http.MethodGet, http.MethodHead} {
		err := guest.SendArchive(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, method, "/", nil), client.Target{Name: "study"}, ArchiveOptions{})
		require.ErrorContains(t, err, "too many downloads")
	}
}
