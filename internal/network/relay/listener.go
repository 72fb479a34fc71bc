// Package relay lets an agent serve requests with outbound connections only.
//
// The agent keeps a few authenticated, idle connections to each gateway of its site. When a client
// asks the gateway for the agent by TLS server name, the gateway joins the two TCP connections.
// TLS runs from the client to the agent, so the gateway can neither read nor alter the traffic.
package relay

import (
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/retry"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// idleConnectionCount is how many clients can arrive at once without waiting for the agent to
	// dial. A replacement takes two round trips inside the site.
	idleConnectionCount = 4
	// heartbeatByte is what the gateway sends on an idle connection. No TLS record begins with it.
	heartbeatByte = 0
	// heartbeatInterval also keeps the connection's entry in address translators alive.
	heartbeatInterval = 20 * time.Second
	// heartbeatTimeout is the silence after which the agent replaces an idle connection.
	heartbeatTimeout = 2*heartbeatInterval + 5*time.Second
	// warningRetryIndex is the retry at which a failure is logged: the last with a delay below the maximum.
	warningRetryIndex = 5
)

var redialBackoff = retry.Backoff{MinDelay: 50 * time.Millisecond, MaxDelay: 2 * time.Second, HasJitter: true}

// listener yields the connections of clients that the gateways forward.
type listener struct {
	*transport.ConnectionQueue
	dialer *transport.Dialer
	logger *slog.Logger
	cancel context.CancelFunc
	group  sync.WaitGroup
}

type relayAddress struct{}

func (relayAddress) Network() string { return "relay" }
func (relayAddress) String() string  { return "relay" }

// Listen connects the agent that owns dialer to every gateway of site, and follows changes of the
// directory, until the listener is closed.
func Listen(dialer *transport.Dialer, trust *identity.Trust, site string, logger *slog.Logger) net.Listener {
	ctx, cancel := context.WithCancel(context.Background())
	l := &listener{ConnectionQueue: transport.NewConnectionQueue(relayAddress{}), dialer: dialer, logger: logger, cancel: cancel}
	l.group.Go(func() { l.followGateways(ctx, trust, site) })
	return l
}

// Close closes the idle connections. Accepted ones stay open.
func (l *listener) Close() error {
	l.cancel()
	err := l.ConnectionQueue.Close()
	l.group.Wait()
	return err
}

func (l *listener) followGateways(ctx context.Context, trust *identity.Trust, site string) {
	running := make(map[transport.Target]context.CancelFunc)
	for ctx.Err() == nil {
		changed := trust.GetChangeSignal()
		gateways := transport.GetGatewayTargets(trust.GetSite(site))
		for gateway, cancel := range running {
			if !slices.Contains(gateways, gateway) {
				cancel()
				delete(running, gateway)
			}
		}
		for _, gateway := range gateways {
			if running[gateway] == nil {
				running[gateway] = l.connectGateway(ctx, gateway)
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (l *listener) connectGateway(ctx context.Context, gateway transport.Target) context.CancelFunc {
	ctx, cancel := context.WithCancel(ctx)
	for i := range idleConnectionCount {
		logger := slog.New(slog.DiscardHandler)
		if i == 0 {
			logger = l.logger
		}
		l.group.Go(func() { l.keepIdleConnection(ctx, gateway, logger) })
	}
	return cancel
}

// keepIdleConnection replaces one idle connection whenever it is used or lost.
func (l *listener) keepIdleConnection(ctx context.Context, gateway transport.Target, logger *slog.Logger) {
	retryIndex := 0
	for ctx.Err() == nil {
		start := time.Now()
		connection, err := l.waitForClient(ctx, gateway)
		if err == nil || time.Since(start) > heartbeatInterval {
			retryIndex = 0
		}
		if err == nil {
			l.Add(connection)
			continue
		}
		if retryIndex == warningRetryIndex {
			logger.Warn("cannot connect to the gateway, so no client can reach this agent through it", "error", err)
		}
		_ = redialBackoff.WaitBeforeRetry(ctx, retryIndex)
		retryIndex++
	}
}

// waitForClient dials gateway and returns the connection once a client's first byte arrives.
func (l *listener) waitForClient(ctx context.Context, gateway transport.Target) (net.Conn, error) {
	connection, err := l.dialer.DialRelay(ctx, gateway)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = connection.Close() })
	defer stop()
	first := []byte{heartbeatByte}
	for first[0] == heartbeatByte {
		_ = connection.SetReadDeadline(time.Now().Add(heartbeatTimeout))
		if _, err := io.ReadFull(connection, first); err != nil {
			_ = connection.Close()
			return nil, err
		}
	}
	_ = connection.SetReadDeadline(time.Time{})
	return transport.NewPrefixedConnection(connection, first), nil
}
