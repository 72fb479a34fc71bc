package web

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/network/transport"
)

func listProcessIDs(t *testing.T, federation *simtest.Federation) (pids []int) {
	status, err := federation.GetStatus()
	require.NoError(t, err)
	for _, site := range status.Sites {
		for _, process := range site.Processes {
			pids = append(pids, process.PID)
		}
	}
	return pids
}

func TestOneCallerDoesNotStopTheOthers(t *testing.T) {
	t.Parallel()
	large := simtest.GenerateBytes(1, 130<<20)
	federation := startFederation(t, 2, map[string][]byte{"large": large})
	initialPIDs := listProcessIDs(t, federation)
	reader, err := profile.Open(federation.GetUserProfile(readerSite))
	require.NoError(t, err)
	defer reader.Close()
	core := transport.GetCoreTarget(reader.Trust.GetSite(readerSite))

	t.Run("slow downloads", func(t *testing.T) {
		client := newS3Client(t, federation, ownerSite)
		for range 40 {
			response, err := client.http.Do(client.signRequest(t, http.MethodGet, "/data/large"))
			require.NoError(t, err)
			defer response.Body.Close()
			require.Equal(t, http.StatusOK, response.StatusCode)
		}
		actual := client.sendRequest(t, http.MethodGet, "/data/large")
		require.NoError(t, actual.readErr)
		require.True(t, bytes.Equal(large, actual.body))
	})

	t.Run("large requests", func(t *testing.T) {
		connection, err := reader.Dialer.GetConnection(core, "")
		require.NoError(t, err)
		for pathCount, expected := range map[int]string{
			100_000: "expected at most 65536", 2_000_000: "more than 1048576 elements", 9_000_000: "larger than max",
		} {
			request := &pb.ProjectRequest{Project: "study", Paths: make([]*pb.ProjectPath, pathCount)}
			_, err = pb.NewCatalogClient(connection).AddItems(t.Context(), request)
			require.ErrorContains(t, err, expected)
			require.NotEqual(t, errcode.Unavailable, errcode.Get(err), "a client would send it to the next core")
		}
	})

	t.Run("open calls", func(t *testing.T) {
		connection, err := reader.Dialer.GetConnection(core, "")
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for callCount := 0; err == nil; callCount++ {
			require.LessOrEqual(t, callCount, 1024)
			var stream grpc_health_v1.Health_WatchClient
			if stream, err = grpc_health_v1.NewHealthClient(connection).Watch(ctx, &grpc_health_v1.HealthCheckRequest{}); err == nil {
				_, err = stream.Recv()
			}
		}
		require.ErrorContains(t, err, "1024 open calls")
		// A refused health check would make the user's clients repeat all of their calls.
		_, err = grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)
		federation.RunAsAdmin(t, readerSite, "status")
	})

	t.Run("idle connections", func(t *testing.T) {
		const descriptorLimit = 512
		require.NoError(t, federation.LimitDescriptors(readerSite+"-core", descriptorLimit))
		var oldest net.Conn
		for index := range descriptorLimit {
			anonymous, err := net.Dial("tcp", core.Address)
			require.NoError(t, err)
			defer anonymous.Close()
			if index == 0 {
				oldest = anonymous
			}
			connection, err := reader.Dialer.GetConnection(core, fmt.Sprint("lane", index))
			require.NoError(t, err)
			simtest.WaitUntil(t, func() error {
				_, err := grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
				return err
			})
		}
		_, err := oldest.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		federation.WaitForWarning(t, ownerSite, "connection_limit", "core@"+readerSite)
		federation.RunAsAdmin(t, readerSite, "status")
		federation.RunAsUser(t, ownerSite, "revoke", "study", sim.GetUser(readerSite))
	})
	require.Equal(t, initialPIDs, listProcessIDs(t, federation))
}
