package relay

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/principal"
)

const (
	// maxIdleConnectionCount bounds the idle connections of one agent. The oldest is closed first.
	maxIdleConnectionCount = 4 * idleConnectionCount
	// replacementTimeout is how long after an agent's last sign of life a client waits for an idle
	// connection, when a burst of clients has taken them all.
	replacementTimeout = 3 * time.Second
	// answerTimeout bounds an agent's answer to a ClientHello.
	answerTimeout = 5 * time.Second
)

// unrecognizedNameAlert is the TLS alert record that tells a client that the agent is absent.
var unrecognizedNameAlert = []byte{21, 3, 3, 0, 2, 2, 112}

// Hub is the gateway's side of the relay. It implements transport.Relay.
type Hub struct {
	site  string
	mutex sync.Mutex
	// agents has one entry for each agent that has connected since the gateway started.
	agents map[string]*agentConnections
}

type agentConnections struct {
	generation uint64            // the newest of the agent's credentials that has connected
	idle       []*idleConnection // the newest last
	lastSeen   time.Time         // of the last new connection or answer; zero after a dead connection
	changed    chan struct{}     // closed and replaced when idle grows or an answer is recorded
	// pendingAnswerCount connections have been taken, and will show whether the agent is alive.
	pendingAnswerCount int
}

type idleConnection struct {
	net.Conn
	taken      chan struct{} // closed when the connection leaves the idle list
	writeMutex sync.Mutex    // keeps heartbeats out of a client's bytes
}

// NewHub returns the hub of a gateway of site.
func NewHub(site string) *Hub { return &Hub{site: site, agents: make(map[string]*agentConnections)} }

// IsConnected reports whether the agent has an idle connection.
func (h *Hub) IsConnected(agentName string) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.agents[agentName] != nil && len(h.agents[agentName].idle) > 0
}

// CountConnectedAgents returns the number of agents that have an idle connection.
func (h *Hub) CountConnectedAgents() (count int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, connections := range h.agents {
		count += min(len(connections.idle), 1)
	}
	return count
}

// AddConnection keeps connection idle, with heartbeats, until a client takes it or it fails.
func (h *Hub) AddConnection(ctx context.Context, agent principal.Principal, connection net.Conn) {
	if agent.Site != h.site {
		_ = connection.Close()
		return
	}
	idle := &idleConnection{Conn: connection, taken: make(chan struct{})}
	h.mutex.Lock()
	connections := h.agents[agent.Name]
	if connections == nil {
		connections = &agentConnections{changed: make(chan struct{})}
		h.agents[agent.Name] = connections
	}
	// Idle connections may predate a revocation. The agent that was enrolled again replaces them.
	for agent.Generation > connections.generation && len(connections.idle) > 0 {
		_ = connections.removeIdle(0).Close()
	}
	connections.generation = max(connections.generation, agent.Generation)
	if len(connections.idle) == maxIdleConnectionCount {
		_ = connections.removeIdle(0).Close()
	}
	connections.idle = append(connections.idle, idle)
	connections.lastSeen = time.Now()
	connections.wakeWaiters()
	h.mutex.Unlock()

	idle.sendHeartbeats(ctx)

	h.mutex.Lock()
	defer h.mutex.Unlock()
	if index := slices.Index(connections.idle, idle); index >= 0 {
		_ = connections.removeIdle(index).Close()
	}
}

// wakeWaiters requires the hub's mutex.
func (a *agentConnections) wakeWaiters() {
	close(a.changed)
	a.changed = make(chan struct{})
}

// removeIdle requires the hub's mutex.
func (a *agentConnections) removeIdle(index int) *idleConnection {
	idle := a.idle[index]
	a.idle = slices.Delete(a.idle, index, index+1)
	close(idle.taken)
	return idle
}

// sendHeartbeats returns when the connection is taken or fails, or ctx ends.
func (c *idleConnection) sendHeartbeats(ctx context.Context) {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.taken:
			return
		case <-ticker.C:
			if c.writeHeartbeat() != nil {
				return
			}
		}
	}
}

func (c *idleConnection) writeHeartbeat() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	select {
	case <-c.taken:
		return nil
	default:
		_, err := c.Write([]byte{heartbeatByte})
		return err
	}
}

// Forward joins client to an idle connection of the agent until either side closes. A dead idle
// connection shows before any byte has reached the client, so the next one is tried.
func (h *Hub) Forward(ctx context.Context, agentName string, client net.Conn, clientHello []byte) {
	defer client.Close()
	for {
		agent := h.takeConnection(ctx, agentName)
		if agent == nil {
			_, _ = client.Write(unrecognizedNameAlert)
			return
		}
		stop := context.AfterFunc(ctx, func() { _, _ = agent.Close(), client.Close() })
		answer, err := agent.exchangeHello(clientHello)
		h.recordAnswer(agentName, err)
		if err == nil {
			if _, err := client.Write(answer); err == nil {
				joinConnections(client, agent.Conn)
			}
		}
		stop()
		_ = agent.Close()
		if err == nil {
			return
		}
	}
}

// takeConnection returns the agent's newest idle connection, or nil if the agent is absent. The
// caller of a successful call must call recordAnswer.
func (h *Hub) takeConnection(ctx context.Context, agentName string) *idleConnection {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	connections := h.agents[agentName]
	for connections != nil && ctx.Err() == nil {
		if count := len(connections.idle); count > 0 {
			connections.pendingAnswerCount++
			return connections.removeIdle(count - 1)
		}
		changed, timeout := connections.changed, time.Until(connections.lastSeen.Add(replacementTimeout))
		if connections.pendingAnswerCount > 0 {
			timeout = answerTimeout
		}
		if timeout <= 0 {
			break
		}
		h.mutex.Unlock()
		select {
		case <-changed:
		case <-time.After(timeout):
		case <-ctx.Done():
		}
		h.mutex.Lock()
	}
	return nil
}

func (h *Hub) recordAnswer(agentName string, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	connections := h.agents[agentName]
	connections.lastSeen = time.Now()
	if err != nil {
		connections.lastSeen = time.Time{}
	}
	connections.pendingAnswerCount--
	connections.wakeWaiters()
}

// exchangeHello sends clientHello and returns the first bytes of the agent's answer.
func (c *idleConnection) exchangeHello(clientHello []byte) ([]byte, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	_ = c.SetDeadline(time.Now().Add(answerTimeout))
	if _, err := c.Write(clientHello); err != nil {
		return nil, err
	}
	answer := make([]byte, 4<<10)
	n, err := io.ReadAtLeast(c, answer, 1)
	if err != nil {
		return nil, err
	}
	return answer[:n], c.SetDeadline(time.Time{})
}

// joinConnections copies both ways until the agent's side ends. The protocols above never
// half-close from the client's side, so the end of the client's stream also ends the other.
func joinConnections(client, agent net.Conn) {
	var group sync.WaitGroup
	group.Go(func() {
		copyStream(agent, client)
		_ = agent.Close()
	})
	copyStream(client, agent)
	_ = client.Close()
	group.Wait()
}
