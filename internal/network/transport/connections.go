package transport

import (
	"container/list"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
)

const (
	// maxConnectionCount bounds the accepted connections of a process with a high descriptor limit.
	maxConnectionCount = 1 << 15
	// evictionWarningDuration is how long a warning outlasts its cause.
	evictionWarningDuration = 10 * time.Minute
)

// callerKind selects the limits of a connection.
type callerKind int

const (
	// kindUnidentified has not presented a certificate that is valid now.
	kindUnidentified callerKind = iota
	// kindExternal is a browser, an S3 client, or a client that the relay joins to an agent.
	kindExternal
	kindUser
	kindAgent
	kindSiteNode
	kindCore
	kindCount
)

// owner is the unit of fairness: a principal, or the host of a caller without one.
type owner struct {
	kind callerKind
	name string
}

func getPrincipalOwner(subject principal.Principal) owner {
	result := owner{kind: kindUser, name: subject.String()}
	switch {
	case subject.Role == principal.RoleCore:
		result.kind = kindCore
	case subject.Role.IsSiteNode():
		result.kind = kindSiteNode
	case subject.Role == principal.RoleAgent:
		result.kind = kindAgent
	}
	return result
}

func getHostOwner(kind callerKind, connection net.Conn) owner {
	host, _, _ := net.SplitHostPort(connection.RemoteAddr().String())
	return owner{kind: kind, name: host}
}

// connectionTable bounds the accepted connections. When it is full, a new connection closes the
// oldest one of the owner that has the most, in the kind that has the most. Each kind therefore
// keeps a sixth of the capacity, whatever the others do.
type connectionTable struct {
	// getCapacity follows the descriptor limit, which can change while the process runs.
	getCapacity func() int

	mutex  sync.Mutex
	counts [kindCount]int
	// lists holds the *trackedConnection values of each owner, oldest first.
	lists [kindCount]map[string]*list.List
	// evictionTime and evictedOwner describe the latest connection that was closed for lack of capacity.
	evictionTime time.Time
	evictedOwner owner
}

// trackedConnection leaves its table when it is closed. The concrete embedded type preserves
// descriptor access and splice.
type trackedConnection struct {
	*net.TCPConn
	table *connectionTable
	// owner and element are guarded by the table's mutex. element is nil after removal.
	owner   owner
	element *list.Element
}

func (c *trackedConnection) Close() error {
	c.table.mutex.Lock()
	c.table.removeConnection(c)
	c.table.mutex.Unlock()
	return c.TCPConn.Close()
}

// GetTCPConnection returns the socket of a connection that a Relay has received, for splice. Only
// connection itself may be closed.
func GetTCPConnection(connection net.Conn) (_ *net.TCPConn, isTCP bool) {
	if tracked, isTracked := connection.(*trackedConnection); isTracked {
		return tracked.TCPConn, true
	}
	result, isTCP := connection.(*net.TCPConn)
	return result, isTCP
}

// addConnection tracks an accepted TCP connection as unidentified. Others are returned unchanged:
// the connections of an agent are bounded by its relay.
func (t *connectionTable) addConnection(accepted net.Conn) net.Conn {
	tcpConnection, isTCP := accepted.(*net.TCPConn)
	if !isTCP {
		return accepted
	}
	connection := &trackedConnection{TCPConn: tcpConnection, table: t}
	t.mutex.Lock()
	victim := t.evictConnection()
	t.insertConnection(connection, getHostOwner(kindUnidentified, accepted))
	t.mutex.Unlock()
	if victim != nil {
		_ = victim.TCPConn.Close()
	}
	return connection
}

// setOwner moves a connection that addConnection returned to another owner.
func (t *connectionTable) setOwner(accepted net.Conn, newOwner owner) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if connection, isTracked := accepted.(*trackedConnection); isTracked && connection.element != nil {
		t.removeConnection(connection)
		t.insertConnection(connection, newOwner)
	}
}

func (t *connectionTable) countConnections() (totalCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, count := range t.counts {
		totalCount += count
	}
	return totalCount
}

// evictConnection removes and returns a connection if the table is full. It requires t.mutex.
func (t *connectionTable) evictConnection() *trackedConnection {
	totalCount, largestKind := 0, 0
	for kind, count := range t.counts {
		totalCount += count
		if count > t.counts[largestKind] {
			largestKind = kind
		}
	}
	if totalCount < max(t.getCapacity(), 1) {
		return nil
	}
	longest := list.New()
	for _, connections := range t.lists[largestKind] {
		if connections.Len() > longest.Len() {
			longest = connections
		}
	}
	victim := longest.Front().Value.(*trackedConnection)
	t.removeConnection(victim)
	t.evictionTime, t.evictedOwner = time.Now(), victim.owner
	return victim
}

// insertConnection requires t.mutex.
func (t *connectionTable) insertConnection(connection *trackedConnection, newOwner owner) {
	if t.lists[newOwner.kind] == nil {
		t.lists[newOwner.kind] = map[string]*list.List{}
	}
	lists := t.lists[newOwner.kind]
	if lists[newOwner.name] == nil {
		lists[newOwner.name] = list.New()
	}
	connection.owner, connection.element = newOwner, lists[newOwner.name].PushBack(connection)
	t.counts[newOwner.kind]++
}

// removeConnection requires t.mutex.
func (t *connectionTable) removeConnection(connection *trackedConnection) {
	if connection.element == nil {
		return
	}
	lists, name := t.lists[connection.owner.kind], connection.owner.name
	lists[name].Remove(connection.element)
	if lists[name].Len() == 0 {
		delete(lists, name)
	}
	connection.element = nil
	t.counts[connection.owner.kind]--
}

// ListWarnings reports a recent lack of connection capacity.
func (s *Server) ListWarnings() []*pb.Warning {
	table := &s.connections
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if time.Since(table.evictionTime) > evictionWarningDuration {
		return nil
	}
	return []*pb.Warning{{Kind: "connection_limit", Message: fmt.Sprintf(
		"The node has reached its limit of %d connections, and last closed one of %s.",
		table.getCapacity(), table.evictedOwner.name)}}
}
