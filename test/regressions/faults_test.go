package regressions

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/memnet"
	"github.com/fedstore/fedstore/test/virtual"
)

func (f fixture) applyToTargets(action func(context.Context, string) error, targets []string) {
	f.t.Helper()
	for _, target := range targets {
		f.requireNoError(action(f.t.Context(), target))
	}
}

func (f fixture) killTargets(targets ...string)   { f.applyToTargets(f.KillTarget, targets) }
func (f fixture) startTargets(targets ...string)  { f.applyToTargets(f.StartTarget, targets) }
func (f fixture) pauseTargets(targets ...string)  { f.applyToTargets(f.PauseTarget, targets) }
func (f fixture) resumeTargets(targets ...string) { f.applyToTargets(f.ResumeTarget, targets) }

// listNodes returns the name of each site's node with role.
func (f fixture) listNodes(role string) (nodes []string) {
	for _, site := range f.listSites() {
		nodes = append(nodes, site+"-"+role)
	}
	return nodes
}

// cutLink holds the traffic between two sites, also through relays, until healLinks.
func (f fixture) cutLink(site, otherSite string) {
	f.stallLink(site, otherSite)
	f.stallLink(otherSite, site)
}

// stallLink is cutLink for one direction.
func (f fixture) stallLink(sourceSite, destinationSite string) {
	f.requireNoError(f.AddPartition(sim.Partition{
		Sites: []string{sourceSite}, Others: []string{destinationSite}, OneWay: true, CutsRelays: true,
	}))
}

// healLinks also waits for the held proposals to arrive and commit.
func (f fixture) healLinks() {
	f.requireNoError(f.HealPartitions())
	time.Sleep(3 * time.Second)
}

func (f fixture) declareStoreLost(site string) {
	f.killTargets(site + "-store")
	f.asAdmin(site).retryCommand("node declare-lost store")
}

func (f fixture) declareSiteLost(site string) {
	f.killTargets(site)
	f.asAdmin(f.site).retryCommand("site declare-lost", site)
}

func (f fixture) addSite(name string, regions ...string) {
	f.t.Helper()
	f.requireNoError(f.AddSite(f.t.Context(), sim.SiteTopology{Name: name, Regions: append(regions, "valley"), DiskCount: new(4)}))
}

// extraNode is a node in virtual time that the topology lacks.
type extraNode struct {
	fixture
	name, role, directory string
}

func (f fixture) newExtraNode(name, role string) extraNode {
	node := extraNode{f, f.collection + "-" + name, role, filepath.Join(f.t.TempDir(), name)}
	f.t.Cleanup(node.killProcess)
	return node
}

func (n extraNode) getNodeConfigPath() string { return filepath.Join(n.directory, "node.toml") }

func (n extraNode) startProcess() {
	log, err := os.Create(filepath.Join(n.Directory, "logs", n.name+".log"))
	n.requireNoError(err)
	n.Backend.StartProcess(n.name, n.site, []string{"serve", n.role, "--config", n.getNodeConfigPath()}, log)
}

func (n extraNode) killProcess() {
	n.Backend.KillProcess(n.name)
	n.catchMoment(n.name+" has ended", func() bool { return !n.Backend.IsRunning(n.name) })
}

// addAgent starts a second agent of the user, which gets the collections that are published from now on.
func (f fixture) addAgent() extraNode {
	agent := f.newExtraNode("agent", "agent")
	f.runCommand("agent enroll --name survey --config", agent.getNodeConfigPath(), "--state-dir", agent.directory+"-state",
		"--publish-root", f.PublishRoot)
	agent.startProcess()
	return agent
}

// addStore starts the store "second" at site, with diskPaths or else four new disks.
func (f fixture) addStore(site string, diskPaths ...string) extraNode {
	store := f.asAdmin(site).newExtraNode("original", "store")
	flags := []any{"--host", f.getSite(site).Host, "--config", store.getNodeConfigPath()}
	for index := range 2 {
		flags = append(flags, "--metadata-disk", fmt.Sprint(store.directory, "/metadata", index))
	}
	if diskPaths == nil {
		for index := range 4 {
			diskPaths = append(diskPaths, fmt.Sprint(store.directory, "/disk", index))
		}
	}
	for _, path := range diskPaths {
		flags = append(flags, "--disk", path)
	}
	store.runCommand("site add-node store --name second --port 7502 --allow-shared-device", flags...)
	store.startProcess()
	f.pollUntil(time.Second, 45*time.Second, "the second store serves its disks", func() bool {
		return f.countDisks(site, func(disk diskStatus) bool { return disk.Store == "second" && disk.State == "up" }) == len(diskPaths)
	})
	return store
}

// forEachDelay interferes with each stage of a command. It calls run with ascending delays, one round trip apart,
// until that reports that its command had already ended.
func forEachDelay(run func(delay time.Duration) (wasRunning bool)) {
	for delay := time.Millisecond; run(delay); {
		delay += 4 * time.Millisecond
	}
}

// runWithHeldReplies starts a command, and after delay holds what the owner's site sends to its site while interfere runs.
func (f fixture) runWithHeldReplies(delay time.Duration, interfere func(), line string, literals ...any) (_ *backgroundCommand, wasRunning bool) {
	command := f.startCommand(line, literals...)
	time.Sleep(delay)
	wasRunning = command.isRunning()
	f.stallLink(ownerSite, f.site)
	time.Sleep(20 * time.Millisecond) // The agent answers the requests in transit.
	interfere()
	f.requireNoError(f.HealPartitions())
	return command, wasRunning
}

// stallAgentCalls holds the traffic between the user's agent and the core of coreSite, in virtual time.
func (f fixture) stallAgentCalls(coreSite string) (endStall func()) {
	network := virtual.GetNetwork(f.Federation)
	network.SetStalls(func(connection *memnet.Connection) bool {
		dialer, _ := connection.GetClient()
		return dialer.Name == f.site+"-agent" && connection.GetServer().Name == coreSite+"-core"
	})
	return func() { network.SetStalls(nil) }
}
