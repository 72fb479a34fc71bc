package system

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/memnet"
	"github.com/fedstore/fedstore/test/virtual"
)

// fault runs an operation, and usually a second one that interferes with it.
type fault struct {
	weight  int
	execute func(w *world, first *operation) execution
}

// execution is the outcome of a fault's commands, which have all ended.
type execution struct {
	// orders has each order in which the operations may take effect.
	orders [][]*operation
	// endFault delivers what is held, and starts what is stopped.
	endFault func()
}

// A restore and a federation at version 3 are actions, since they last for many steps.
var faults = map[string]fault{
	"lost reply":    {2, executeWithLostReply},
	"late request":  {4, executeWithLateRequest},
	"overtaken":     {3, executeOvertaken},
	"stalled node":  {4, executeWithStalledNode},
	"late proposal": {4, executeWithLateProposal},
	"stale replica": {3, executeWithStaleReplica},
	"restart":       {3, executeWithRestart},
	"lost site":     {1, executeWithLostSite},
}

// buildInterference returns a later run of first, its opposite, a command that ends its user's authority, or any other.
func (w *world) buildInterference(first *operation) (second *operation, isOpposite bool) {
	switch {
	case first.buildLaterRun != nil && w.drawChance(25):
		return first.buildLaterRun(), false
	case first.buildOpposite != nil && (first.user == "" || w.position > 0 || w.drawChance(65)):
		return first.buildOpposite(), true
	case first.user != "" && w.drawChance(50):
		return w.buildAuthorityEnd(first), false
	}
	for second == nil {
		second = actions[chooseOne(w, "grant", "revoke", "project remove", "project tag", "unprotect", "snapshot prune")].build(w)
	}
	return second, false
}

func (w *world) buildAuthorityEnd(first *operation) *operation {
	name := chooseOne(w, first.names...)
	switch owner := w.getOwner(name); {
	case w.drawChance(30):
		return chooseOne(w, w.newUserDisable, w.newCredentialRevocation)(first.user)
	case owner != first.user && slices.Contains(projects, name):
		return w.newRevoke(owner, name, first.user)
	default:
		return w.newTransfer(owner, name)
	}
}

// listLateOrders returns the orders for a second operation that began after first had ended.
func listLateOrders(first, second *operation, isOpposite bool) [][]*operation {
	if first.result.ExitCode == 0 || isOpposite && second.result.ExitCode == 0 {
		return [][]*operation{{first, second}}
	}
	return listConcurrentOrders(first, second)
}

func listConcurrentOrders(first, second *operation) [][]*operation {
	return [][]*operation{{first, second}, {second, first}}
}

// startOperation runs o in the background. The result is closed when it has ended.
func (w *world) startOperation(ctx context.Context, o *operation, observeRequest func(int, *memnet.Connection)) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		w.executeOperation(ctx, o, observeRequest)
	}()
	return done
}

// startUntilRequest starts o, and returns when one of its last requests is held on connection. That is nil if o has
// ended with fewer requests.
func (w *world) startUntilRequest(ctx context.Context, o *operation) (connection *memnet.Connection, done <-chan struct{}) {
	heldNumber := cmp.Or(w.costs[o.getCostKey()].requestCount, 4) - positionCount + cmp.Or(w.position, chooseOne(w, 3, 3, 3, 2, 2, 1))
	held := make(chan *memnet.Connection, 1)
	done = w.startOperation(ctx, o, func(number int, connection *memnet.Connection) {
		if number == heldNumber {
			connection.HoldRequests()
			held <- connection
		}
	})
	select {
	case connection = <-held:
		time.Sleep(time.Millisecond) // The request may take several writes.
		w.recordEvent("  request %d to %s is held", heldNumber, connection.GetServer().Name)
	case <-done:
	}
	return connection, done
}

// startUntilRandomTime starts o, and returns at a random point of its usual duration.
func (w *world) startUntilRandomTime(ctx context.Context, o *operation) (done <-chan struct{}) {
	duration := cmp.Or(w.costs[o.getCostKey()].duration, 50*time.Millisecond)
	done = w.startOperation(ctx, o, func(int, *memnet.Connection) {})
	fraction := w.random.Float64()
	if w.position > 0 {
		fraction = (float64(w.position-1) + fraction) / positionCount
	}
	time.Sleep(time.Duration(fraction * float64(duration)))
	return done
}

// executeWithLostReply delivers a request, runs the second command, and then makes the client repeat the request.
func executeWithLostReply(w *world, first *operation) execution {
	second, isOpposite := w.buildInterference(first)
	connection, done := w.startUntilRequest(w.t.Context(), first)
	if connection == nil {
		w.executeOperation(w.t.Context(), second, nil)
		return execution{orders: listLateOrders(first, second, isOpposite)}
	}
	client, _ := connection.GetClient()
	network := virtual.GetNetwork(w.Federation)
	network.SetStalls(func(other *memnet.Connection) bool {
		dialer, _ := other.GetClient()
		return dialer == client && other != connection
	})
	connection.SeverClient()
	connection.ReleaseRequests()
	time.Sleep(replicationDelay)
	w.executeOperation(w.t.Context(), second, nil)
	network.SetStalls(nil)
	<-done
	return execution{listConcurrentOrders(first, second), func() {}}
}

// executeWithLateRequest delivers a request after the second command. Its client has repeated it, or was interrupted.
func executeWithLateRequest(w *world, first *operation) execution {
	second, isOpposite := w.buildInterference(first)
	ctx, interrupt := context.WithCancel(w.t.Context())
	defer interrupt()
	connection, done := w.startUntilRequest(ctx, first)
	var endFault func()
	if connection != nil {
		if endFault = connection.ReleaseRequests; w.drawChance(30) {
			defer time.AfterFunc(time.Microsecond, interrupt).Stop()
		}
		connection.SeverClient()
	}
	<-done
	w.executeOperation(w.t.Context(), second, nil)
	return execution{listLateOrders(first, second, isOpposite), endFault}
}

// executeOvertaken runs the second command while the first one runs, or while one of its requests is in transit.
func executeOvertaken(w *world, first *operation) execution {
	second, _ := w.buildInterference(first)
	var connection *memnet.Connection
	var done <-chan struct{}
	if w.drawChance(50) {
		connection, done = w.startUntilRequest(w.t.Context(), first)
	} else {
		done = w.startUntilRandomTime(w.t.Context(), first)
	}
	if w.executeOperation(w.t.Context(), second, nil); connection != nil {
		connection.ReleaseRequests()
	}
	<-done
	return execution{listConcurrentOrders(first, second), func() {}}
}

// executeWithStalledNode holds what a core or agent sends for the first command, until the second one has ended.
func executeWithStalledNode(w *world, first *operation) execution {
	second, isOpposite := w.buildInterference(first)
	ctx, interrupt := context.WithCancel(w.t.Context())
	defer interrupt()
	node := first.site + "-core"
	if slices.Contains([]string{"protect", "publish", "compact"}, first.arguments[0]) && w.drawChance(50) {
		node = first.site + "-agent"
	}
	done := w.startUntilRandomTime(ctx, first)
	require.NoError(w.t, w.PauseTarget(ctx, node))
	w.recordEvent("  %s is stalled", node)
	resume := func() { require.NoError(w.t, w.ResumeTarget(ctx, node)) }
	if w.drawChance(30) {
		w.executeOperation(w.t.Context(), second, func(int, *memnet.Connection) {})
		resume()
		<-done
		return execution{listConcurrentOrders(first, second), resume}
	}
	if w.drawChance(50) {
		interrupt()
	}
	<-done
	w.executeOperation(w.t.Context(), second, func(int, *memnet.Connection) {})
	return execution{listLateOrders(first, second, isOpposite), resume}
}

// executeWithLateProposal holds what the first command's core sends to the others, from a random point on. The command
// is interrupted, or the core crashes, or both.
func executeWithLateProposal(w *world, first *operation) execution {
	second, isOpposite := w.buildInterference(first)
	ctx, interrupt := context.WithCancel(w.t.Context())
	defer interrupt()
	core, network := first.site+"-core", virtual.GetNetwork(w.Federation)
	var heldConnection *memnet.Connection
	var done <-chan struct{}
	if w.position == positionCount {
		// The stall begins just before the last request, which usually leads to the decisive proposal.
		heldConnection, done = w.startUntilRequest(ctx, first)
	} else {
		done = w.startUntilRandomTime(ctx, first)
	}
	network.SetStalls(func(connection *memnet.Connection) bool {
		client, _ := connection.GetClient()
		return client.Name == core && connection.GetServer().Site != first.site
	})
	if w.recordEvent("  the requests of %s are held", core); heldConnection != nil {
		heldConnection.ReleaseRequests()
	}
	time.Sleep(replicationDelay)
	isInterrupted := w.drawChance(50)
	if isInterrupted {
		interrupt()
	}
	if !isInterrupted || w.drawChance(50) {
		w.recordEvent("  %s stops", core)
		w.killTarget(core)
	}
	<-done
	w.executeOperation(w.t.Context(), second, func(int, *memnet.Connection) {})
	return execution{listLateOrders(first, second, isOpposite), func() {
		network.SetStalls(nil)
		time.Sleep(replicationDelay)
		w.startTarget(core)
	}}
}

// executeWithStaleReplica stalls all or half of the connections between one core and the others. Groups use
// different connections, so a half leaves some groups current.
func executeWithStaleReplica(w *world, first *operation) execution {
	second, isOpposite := w.buildInterference(first)
	core := chooseOne(w, first.site, second.site, getSite(users[2])) + "-core"
	portMask := chooseOne(w, w.random.Uint64(), ^uint64(0))
	network := virtual.GetNetwork(w.Federation)
	network.SetStalls(func(connection *memnet.Connection) bool {
		client, port := connection.GetClient()
		return connection.GetServer().Name == core && client.Name != core && strings.HasSuffix(client.Name, "-core") && portMask>>(port%64)&1 == 1
	})
	w.recordEvent("  %s is stale, with the port mask %x", core, portMask)
	w.executeOperation(w.t.Context(), first, func(int, *memnet.Connection) {})
	w.executeOperation(w.t.Context(), second, func(int, *memnet.Connection) {})
	return execution{listLateOrders(first, second, isOpposite), func() { network.SetStalls(nil) }}
}

func executeWithRestart(w *world, first *operation) execution {
	nodes := listNodes(chooseOne(w, first.site, first.site, w.chooseSite()))
	node := chooseOne(w, slices.DeleteFunc(nodes, func(node string) bool { return !w.Backend.IsRunning(node) })...)
	done := w.startUntilRandomTime(w.t.Context(), first)
	if node != "" {
		w.recordEvent("  %s restarts", node)
		w.killTarget(node)
		w.startTarget(node)
	}
	<-done
	return execution{[][]*operation{{first}}, func() {}}
}

func executeWithLostSite(w *world, first *operation) execution {
	site := w.chooseSite()
	nodes := slices.DeleteFunc(listNodes(site), func(node string) bool { return !w.Backend.IsRunning(node) })
	done := w.startUntilRandomTime(w.t.Context(), first)
	w.recordEvent("  %s stops", site)
	w.killTarget(site)
	<-done
	return execution{[][]*operation{{first}}, func() {
		for _, node := range nodes {
			w.startTarget(node)
		}
	}}
}
