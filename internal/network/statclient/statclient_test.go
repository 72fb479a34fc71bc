package statclient

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// echoCatalog answers with the requested path. Its lookup connections defer paths that end in 1, and break
// after breakCount replies.
type echoCatalog struct {
	pb.UnimplementedCatalogServer
	breakCount    int
	streamedCount atomic.Int64
}

func (*echoCatalog) Stat(_ context.Context, request *pb.StatRequest) (*pb.StatResponse, error) {
	if strings.HasSuffix(string(request.Path), "0") {
		return nil, errcode.New(errcode.NotFound, "%s", request.Path)
	}
	return &pb.StatResponse{Entry: &pb.Entry{Path: request.Path}}, nil
}

func (c *echoCatalog) serveLookups(ctx context.Context, connection *transport.LookupConnection) {
	for range c.breakCount {
		request, reply := &pb.StatRequest{}, &pb.StatReply{}
		err := connection.ReadMessage(request)
		if err != nil {
			return
		}
		if reply.Response, err = c.Stat(ctx, request); err != nil {
			reply.Failure = errcode.ToFailure(err)
		} else if strings.HasSuffix(string(request.Path), "1") {
			reply = &pb.StatReply{Failure: &pb.Failure{Code: uint32(errcode.Unavailable)}}
		}
		c.streamedCount.Add(1)
		encoded, _ := transport.AppendMessage(nil, reply)
		_, _ = connection.Write(encoded) // The next read fails too.
	}
}

// startClient starts a core with catalog and handler, which may be nil.
func startClient(t *testing.T, catalog *echoCatalog, handler func(context.Context, *transport.LookupConnection)) *Client {
	federation := transporttest.NewFederation(t, "site01")
	core := federation.NewServer(principal.Principal{Site: "site01", Role: principal.RoleCore, Name: "core"})
	pb.RegisterCatalogServer(core, catalog)
	core.SetLookupHandler(handler)
	core.Start()
	return New(federation.NewProfile(principal.Principal{Site: "site01", Role: principal.RoleUser, Name: "alice"}).Core)
}

func TestCoreWithoutLookupConnectionsStillAnswers(t *testing.T) {
	client := startClient(t, &echoCatalog{}, nil)
	for range 20 * openingCallCount {
		response, err := client.Stat(t.Context(), &pb.StatRequest{Path: []byte("a")})
		require.NoError(t, err)
		require.Equal(t, "a", string(response.Entry.Path))
	}
}

func TestReplyMayOvertakeEarlierOnes(t *testing.T) {
	catalog, isHolding := &echoCatalog{}, make(chan struct{}, 1)
	client := startClient(t, catalog, func(ctx context.Context, connection *transport.LookupConnection) {
		var heldReply []byte
		for request := (&pb.StatRequest{}); connection.ReadMessage(request) == nil; {
			response, _ := catalog.Stat(ctx, request)
			reply, _ := transport.AppendMessage(nil, &pb.StatReply{Response: response, LookupNumber: request.LookupNumber})
			if string(request.Path) == "slow" {
				heldReply = reply
				isHolding <- struct{}{}
				continue
			}
			_, _ = connection.Write(append(reply, heldReply...)) // The next read fails too.
			heldReply = nil
		}
	})
	lookUp := func(path string) error {
		response, err := client.Stat(t.Context(), &pb.StatRequest{Path: []byte(path)})
		if actual := string(response.GetEntry().GetPath()); actual != path {
			return fmt.Errorf("lookup of %s returned %q: %w", path, actual, err)
		}
		return nil
	}
	for {
		slowResult := make(chan error, 1)
		go func() { slowResult <- lookUp("slow") }()
		select {
		case err := <-slowResult: // No connection is open yet.
			require.NoError(t, err)
		case <-isHolding:
			require.NoError(t, lookUp("fast"))
			require.NoError(t, <-slowResult)
			return
		}
	}
}

func TestEveryCallerGetsItsOwnAnswer(t *testing.T) {
	catalog := &echoCatalog{breakCount: 1000}
	client := startClient(t, catalog, catalog.serveLookups)
	var callers errgroup.Group
	for caller := range maxPendingCount + 50 {
		callers.Go(func() error {
			for i := 0; catalog.streamedCount.Load() < int64(5*catalog.breakCount); i++ {
				path := fmt.Sprintf("%d/%d", caller, i)
				if i%10 == 5 {
					// A caller that gives up must not shift the replies of the others.
					canceled, cancel := context.WithCancel(t.Context())
					cancel()
					_, _ = client.Stat(canceled, &pb.StatRequest{Path: []byte("canceled")})
				}
				response, err := client.Stat(t.Context(), &pb.StatRequest{Path: []byte(path)})
				actual := string(response.GetEntry().GetPath())
				if i%10 == 0 && errcode.Get(err) == errcode.NotFound {
					actual = err.Error()
				}
				if actual != path {
					return fmt.Errorf("lookup of %s returned %q: %w", path, actual, err)
				}
			}
			return nil
		})
	}
	require.NoError(t, callers.Wait())
}
