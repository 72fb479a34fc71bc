package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/identity"
)

const (
	// streamWorkerCount goroutines keep their grown stacks between gRPC calls. Further concurrent
	// calls get new goroutines.
	streamWorkerCount = 64
	// serverKeepaliveInterval is the silence after which the server pings a gRPC client.
	serverKeepaliveInterval = 30 * time.Second
	// maxHeaderSize bounds the headers of a gRPC or bulk request, in bytes.
	maxHeaderSize = 64 << 10
	// acceptRetryDelay follows a failed accept, such as one that lacks a file descriptor.
	acceptRetryDelay = 100 * time.Millisecond
)

// Relay connects clients to agents. Both methods take ownership of the connection and may block
// until ctx ends.
type Relay interface {
	// AddConnection receives a connection that agent opened with Dialer.DialRelay.
	AddConnection(ctx context.Context, agent principal.Principal, connection net.Conn)
	// Forward receives a client that asked for an agent, and the bytes already read from it.
	Forward(ctx context.Context, agentName string, client net.Conn, clientHello []byte)
}

// Server serves gRPC and bulk requests on one listener. All handlers must be registered before
// Serve, which may be called once.
type Server struct {
	// Traffic excludes what the relay forwards.
	Traffic Traffic

	credentials   *identity.Credentials
	trust         *identity.Trust
	logger        *slog.Logger
	connections   connectionTable
	rpcServers    [len(allRPCLimits)]*grpc.Server
	bulkRoutes    *http.ServeMux
	publicMethods map[string]bool
	checkServing  func(fullMethodName string) error
	checkCaller   CallerCheck
	checkRequest  RequestCheck
	orderCall     CallOrderer
	relay         Relay
	forwarder     *Forwarder
	observer      Observer
	web           *Web
	lookupHandler func(context.Context, *LookupConnection)
	tunnelDialer  *Dialer
	// subflowCount includes the subflows that connections does not track, which are those of an agent.
	subflowCount atomic.Int64
}

// NewServer returns a server that presents credentials and verifies callers against trust. It
// already serves the standard gRPC health check.
func NewServer(credentials *identity.Credentials, trust *identity.Trust, logger *slog.Logger) *Server {
	s := &Server{credentials: credentials, trust: trust, logger: logger, bulkRoutes: http.NewServeMux(), publicMethods: make(map[string]bool)}
	s.observer = func(string, errcode.Code, time.Duration) {}
	s.checkServing = func(string) error { return nil }
	s.checkCaller = func(context.Context, principal.Principal, string) error { return nil }
	s.connections.getCapacity = getConnectionCapacity
	for index, limits := range allRPCLimits {
		s.rpcServers[index] = s.newRPCServer(limits)
	}
	grpc_health_v1.RegisterHealthServer(s, health.NewServer())
	s.SetPublic(grpc_health_v1.Health_Check_FullMethodName)
	return s
}

func (s *Server) newRPCServer(limits rpcLimits) *grpc.Server {
	// A stream lasts as long as its reader needs, so streams have their own budget, and never wait.
	unaryBudget, streamBudget := newRequestBudget(maxRunningUnaryBytes), newRequestBudget(maxHeldBytes)
	var established establishedCredentials
	if limits == allRPCLimits[clientLimits] {
		established.transit = &transitBudget{}
	}
	options := []grpc.ServerOption{
		grpc.Creds(established),
		grpc.StaticStreamWindowSize(int32(limits.windowSize)),
		grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.MaxRecvMsgSize(limits.maxMessageSize),
		grpc.MaxSendMsgSize(MaxMessageSize),
		grpc.MaxHeaderListSize(maxHeaderSize),
		grpc.NumStreamWorkers(limits.workerCount),
		grpc.ConnectionTimeout(connectTimeout),
		grpc.WaitForHandlers(true),
		grpc.KeepaliveParams(keepalive.ServerParameters{
			Time: serverKeepaliveInterval, Timeout: serverKeepaliveInterval,
			MaxConnectionAge: limits.maxConnectionAge, MaxConnectionAgeGrace: ConnectionAgeGrace,
		}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2, PermitWithoutStream: true}),
		grpc.UnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (_ any, err error) {
			defer s.observeCall(info.FullMethod, time.Now(), &err)
			if err := s.admitCall(ctx, info.FullMethod); err != nil {
				return nil, err
			}
			release, err := unaryBudget.admitRequest(ctx, getCaller(ctx).owner, request)
			if err != nil {
				return nil, err
			}
			defer release()
			if err := s.BindRequestCheck(ctx, info.FullMethod)(request); err != nil {
				return nil, err
			}
			return s.serveUnary(ctx, info.FullMethod, request, handler)
		}),
		grpc.StreamInterceptor(func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) (err error) {
			defer s.observeCall(info.FullMethod, time.Now(), &err)
			if err := s.admitCall(stream.Context(), info.FullMethod); err != nil {
				return err
			}
			if !info.IsClientStream {
				budgeted := &budgetedStream{ServerStream: stream, budget: streamBudget}
				defer budgeted.releaseRequest()
				stream = budgeted
			}
			stream = checkedStream{stream, s.BindRequestCheck(stream.Context(), info.FullMethod)}
			return s.serveStream(service, stream, info.FullMethod, handler)
		}),
	}
	if limits.maxCallCount > 0 {
		options = append(options, grpc.InTapHandle(limitCalls(limits.maxCallCount)), grpc.ForceServerCodecV2(newCountingCodec()))
	}
	return grpc.NewServer(options...)
}

// RegisterService implements grpc.ServiceRegistrar.
func (s *Server) RegisterService(description *grpc.ServiceDesc, implementation any) {
	for _, server := range s.rpcServers {
		server.RegisterService(description, implementation)
	}
}

// SetPublic lets callers reach gRPC methods without a valid certificate. Their handlers must
// authenticate the request themselves.
func (s *Server) SetPublic(fullMethodNames ...string) {
	for _, name := range fullMethodNames {
		s.publicMethods[name] = true
	}
}

// SetServingCheck makes every gRPC call fail for which check returns an error.
func (s *Server) SetServingCheck(check func(fullMethodName string) error) { s.checkServing = check }

// CallerCheck returns the error with which a gRPC call of an authenticated caller fails, or nil.
type CallerCheck func(ctx context.Context, caller principal.Principal, fullMethodName string) error

// SetCallerCheck applies check to every gRPC method that is not public, after the earlier checks.
func (s *Server) SetCallerCheck(check CallerCheck) {
	earlier := s.checkCaller
	s.checkCaller = func(ctx context.Context, caller principal.Principal, fullMethodName string) error {
		if err := earlier(ctx, caller, fullMethodName); err != nil {
			return err
		}
		return check(ctx, caller, fullMethodName)
	}
}

// SetRelay makes the server a gateway to the agents of its site.
func (s *Server) SetRelay(relay Relay) { s.relay = relay }

// Web receives the connections of clients that are not part of the federation.
type Web struct {
	Config *tls.Config
	// AddConnection takes ownership of a connection whose handshake is complete.
	AddConnection func(net.Conn)
}

// SetWeb makes a server with a relay accept browsers and S3 clients too.
func (s *Server) SetWeb(web *Web) { s.web = web }

// Observer is told of each finished request. method is a gRPC method or the pattern of a bulk handler.
type Observer func(method string, code errcode.Code, duration time.Duration)

// SetObserver replaces the observer, which by default does nothing.
func (s *Server) SetObserver(observer Observer) { s.observer = observer }

func (s *Server) observeCall(method string, start time.Time, err *error) {
	code := errcode.Get(*err)
	if code == errcode.Other && (errors.Is(*err, context.Canceled) || status.Code(*err) == codes.Canceled) {
		code = errcode.Unavailable // The caller left; the handler did not fail.
	}
	s.observer(method, code, time.Since(start))
}

func (s *Server) admitCall(ctx context.Context, fullMethodName string) error {
	if err := s.checkServing(fullMethodName); err != nil || s.publicMethods[fullMethodName] {
		return err
	}
	caller, err := RequirePeer(ctx)
	if err != nil {
		return err
	}
	return s.checkCaller(ctx, caller, fullMethodName)
}

// Serve accepts connections until ctx ends. It then closes listener and every connection, waits
// for the handlers and returns nil.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	bulkQueue := NewConnectionQueue(listener.Addr())
	var dispatchers, servers, bulkConnections sync.WaitGroup
	bulkServer := &http.Server{
		Handler:           s.bulkRoutes,
		ReadHeaderTimeout: 2 * bulkIdleTimeout, // It also covers the wait for a first request.
		IdleTimeout:       2 * bulkIdleTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		ErrorLog:          slog.NewLogLogger(s.logger.Handler(), slog.LevelError),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			secure := connection.(*secureConnection)
			return context.WithValue(peer.NewContext(ctx, &peer.Peer{Addr: secure.RemoteAddr(), AuthInfo: secure.caller}), socketKey{}, secure.socket)
		},
		ConnState: func(_ net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				bulkConnections.Add(1)
			case http.StateClosed, http.StateHijacked:
				bulkConnections.Done()
			}
		},
	}
	rpcQueues := make([]*ConnectionQueue, len(s.rpcServers))
	for index, server := range s.rpcServers {
		rpcQueues[index] = NewConnectionQueue(listener.Addr())
		servers.Go(func() { _ = server.Serve(rpcQueues[index]) })
	}
	servers.Go(func() { _ = bulkServer.Serve(bulkQueue) })
	sessions := s.newAcceptor(rpcQueues, bulkQueue)
	defer func() {
		cancel()
		_ = bulkServer.Close()
		for _, server := range s.rpcServers {
			servers.Go(server.Stop)
		}
		servers.Wait()
		dispatchers.Wait()
		bulkConnections.Wait()
	}()

	for {
		connection, err := listener.Accept()
		switch {
		case err == nil:
			connection = s.connections.addConnection(connection)
			dispatchers.Go(func() { s.dispatchConnection(ctx, connection, rpcQueues, bulkQueue, sessions) })
		case ctx.Err() != nil:
			return nil //nolint:nilerr // The listener was closed on request.
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}
